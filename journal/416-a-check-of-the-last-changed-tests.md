# 416. A check of the last changed tests

A model that wrote none of them read every test and judge that changed from f7a66b02 to c8284ee1. The verdicts are argued, except where a run is named. Its own two additions are checked in the last section.

## Weaker

| Test | What is lost |
|---|---|
| TestAPipelineThatIsResentRunsNoWriteTwice | It had found a real gap, in which a script ran twice. It now drops a pipeline that has stopped moving, and never sends that one's copy. **So the test was changed, and not the system.** The gap is a known issue, with no marked test. For a pipeline that moves, it is as strict. |
| TestAHealthyClusterRefusesNothingOfASlowPipeline | Its evidence of a stall is a gap of 200 ms between the server's own replies, anywhere before the refusal. A server that stalls by itself is therefore excused, on any machine. In one run on busy cores, five of six pipelines that were served whole had such a gap. **There it is a rerun for up to two minutes,** and finds only a refusal that comes nearly every time. It also excuses a known refusal of `ONCE` that needs no stall. |
| TestRunawayScriptsCauseNoElection, and both `TestALeaderIsNotDeposedFor…` | Nothing where no time is stolen. Otherwise a stall of any of the test's cores excuses every loss for 200 ms on either side. By the gaps in [384](384-real-clocks-apart-from-heavy-jobs.md), that is at least a third to two thirds of the time on a host that withholds 20 to 30%. The burst also accepts a cancellation after a new term, as the flood did. |
| TestQueuesAndAdaptersOutliveTheirLeader | These three libraries no longer meet the real lease or early suspicion. It is stricter on refusals, which used to skip it. It is marked `untimed`, though it injects faults. |
| The helper `operate` in `internal/server` | A wrong complaint of `recover` about its sender's clock passes, unless it comes twice running. The helper does not check that there was a stall. |
| `audit/wide.sh` | It says `late` for `proxy-refusal`, `once-refusal` and `cancel-cause`, which the audit itself calls wrong. Such a run still fails, with 3 instead of 1. So its count of `WRONG` leaves out needless refusals. |

**Restored.** A slow pipeline that was begun again had no assertion on its keys. Now each script before the refusal must have run once, the refused one never, and none twice. A pause of 900 ms reached that check in four of the six cases, and it held.
To excuse only stolen time there would be stricter, but a stalled disk would then fail the test by chance.

## As strict

| Test | Why |
|---|---|
| TestLogsThatAreMountedAgainDoNotReviveAGroupThatIsRecovered | It begins again only after one refusal, which its own fault makes right, and before the map is saved. Every assertion follows that. |
| The two tests of hang-ups, TestScriptsBehindACancelledOneAreCaught, and `lostGroup` | They wait for what they had assumed. Their limits are the same. |
| The tests of a waiting reader | Only a gap in the test's own sleep counts as a stall. Without one they are unchanged. |
| `id-window` | Empty nodes cannot serve, and the manual keeps an ID valid while its group cannot. That excuses more, but both sides of the bound are tested. With a lower `id-lead` it is stricter. |
| `confirms-first` | It is new, and every refused confirm counts. A surge that refuses nothing gives it no case, and passes. |
| `BITCOUNT` in `verdict chaos` | The `GET` before it could never be judged. A last read now misses bits that have only moved. |
| CI's order of jobs | Every job still runs once, with its limits. |

## The script of gateway-12

It cannot pass beside [the refusal of a dead group's reads](231-one-dead-group.md). Its first trial takes 3 s, in which the proxy finds the group down. The next `MGET` is refused at once, so the `DEL` runs while its client is still there, and the script's assertion is wrong.
To pass, a proxy would have to take 6 s to know, or refuse a healthy group's write.

TestAHangUpEndsABlockAndTheWriteBehindIt keeps the half with `CHANGES`, at a node and at a proxy. **No test had the half with `MGET`,** and the copy in [279](279-the-scripts-of-plain-writes-again.md) was not kept.
TestAWriteBehindAReadOfADeadGroupDoesNotOutliveItsClient now has it, with the script's assertions. It passed 20 runs, and 10 with the race detector. With a lease of 10 s it fails, as the sale is undone.

## The product's changes

No bug was found in cac27946, 3654b219, 0fddb736, 02b9279c, b577ea67 or f8a22849.

The doubt about cac27946 was a replica that is still in a swap, and hears that the old voter has gone. Their shared vote then counts for nothing, though the new voter is in touch.
But that news also commits the swap's end, for any replica that has the entry, and every majority has such a replica. In the simulator, all nodes crashed as a swap ended, and the leader stayed down.
With the old voter back, or a newer map, no write got `unknown` in 25 timings each. With neither, the two that are left cannot know that they are a majority, and do say `unknown`. That commit plays no part there, since no voter is known to be removed.

## The changes after that

Another model read these five. It ran nothing.

**TLS (630e0b2f): no bug found.** A whole alert is in the socket, or else TLS has it and reads no more, and the two are asked in the safe order. An alert that is still on its way is unseen, as a hang-up is without TLS.

**Distance (6b44c58f): safe, but only part of a fix.** It only shortens an allowance, so it admits no late write that was refused before. Its bound ends 10 s after the last reading, so it refuses nothing for good.
But an origin renews every 50 ms, and a leader that wakes answers each renewal. The first answer that took at most 400 ms is accepted, and becomes the bound before the gap is judged.
**So a freeze of up to about 1.2 s can still pass for distance,** unless a verdict arrives before that answer. The unit test has only one renewal in its freeze. This reading does not explain why 24 runs passed.
[The entry](bugs/distance-1-a-freeze-passed-for-distance.md) also leaves out that a link to a node which is no neighbour is never timed, and that a new term has no earlier reading.

**Links that have grown (b1fabccb): the way back is checked as strictly.** The new restarts fit the later ones. But nodes that have just started refuse a write anyway, so that branch hardly shows that there is something to mend.
If the first write is refused, a second is now sent with no restart. A leader that outlasts the change can commit that one, and the test then fails where it used to pass. It should judge the first reply in that case.

**The two added tests (f8e6cdff, a627b737):** they only add assertions, and no fault was found in them.
