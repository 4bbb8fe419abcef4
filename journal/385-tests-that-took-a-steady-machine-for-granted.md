# 385. Tests that took a steady machine for granted

**Problem.** [Two tests had failed once](359-two-tests-that-failed-once.md), for no known reason, and others might follow.

**Method.** The tests of `e2e` ran six or seven at a time on seven cores, while the host withheld 15 to 40% of the time. In most runs, a random 40% of a test's processes were stopped about once a second, for 30 to 150 ms. Every failure was read.

## Runaway scripts

The suspect was [the shorter rest of scripts](327-scripts-rest-for-their-real-time.md). It is not the cause, as far as so few runs can show:

| Runs that lost a leader | Before that change | Now | A write each 10 ms, and no script |
|---|--:|--:|--:|
| One group, on cores shared with other tests | 3 of 8 | 3 of 7 | |
| Its first 4 s, with the three side by side | 4 of 24 | 2 of 24 | 0 of 24 |
| Suspicions of silence in those 24 runs | 14 | 16 | 10 |
| 64 groups and the burst, on cores of their own | 0 of 4 | 0 of 4 | |

A new cluster replaces a leader that is silent for 30 ms, and such a host [stops a core for that long](384-real-clocks-apart-from-heavy-jobs.md) every few seconds. So the system was right, and the test demanded what is not promised.

| Option | Verdict |
|---|---|
| No suspicion, or a longer one | The test would miss the silence that it is there to find. |
| A thread on each core that times its own sleeps | Only at real-time priority could it tell the host from the scripts. |
| **The kernel's count of stolen time** | Chosen. No load inside the machine adds to it. |

`watchLosses` reads that count each 10 ms. A lost leader is only logged if one of the test's cores was withheld for 20 ms within an election timeout of it. Any other fails the test, as before.
So the test is unchanged on a quiet host, and sees less on a noisy one. The two tests `TestALeaderIsNotDeposedFor…` had the same premise, and use it too.
Nodes that were stopped with a signal failed the test. Removing the scripts' rests and the limit of a turn did not: no leader was lost, with or without a stall, in five runs of its cases. So on this machine the test does not guard those.

A second premise failed once, with the earlier build. A script was cancelled though its group had no new leader. The flood had begun within two election timeouts of the first election, which we take for the cause. It now waits for those to pass.
The burst accepted no cancellation, though leaders are handed over for seconds after a start. It now has the flood's rule: the group must have a new term, and the script must then run.

## A slow pipeline

TestAHealthyClusterRefusesNothingOfASlowPipeline failed in 3 of 5 runs. A lease ends after 400 ms without a sign of life, and a pause of 300 ms can be enough, since the beats on either side count too.
On the noisy host, pipelines that passed had waited 160 to 295 ms for some reply. Of six short ones that were refused, five had waited for 379 ms or more, and one was refused at its first script.

A proxy also charges each silence of 200 ms to the timeouts of all that wait, so many such silences cancel a long pipeline's end.

A refusal still fails the test, unless some reply took 200 ms, in that pipeline or just before it. The pipeline is then sent anew, and one must be served whole. With leases that are never renewed, the test fails.
With seven copies of the test on seven cores, no pipeline was served whole in two minutes. It runs four clusters at once, so it is no longer parallel with other tests.
We first chose 300 ms, and allowed only the second after it. That missed the silences that add up.

The same goes for one narrow margin of the system. A proxy begins about eight scripts before it has timed any, and cannot renew the lease of a `ONCE` that is at a node. If the eight take 400 ms, the last is refused as `late`. The test's take 300.

## A pipeline that is resent

TestAPipelineThatIsResentRunsNoWriteTwice saw a script run twice. With 40 nodes on seven cores, that came in about one case of 14. A trace of two such cases showed:

1. The first pipeline had been answered within a second, presumably with refusals after a stall. It was never abandoned, so its copy was rightly run.
2. The first pipeline got no reply from its first second until its client left. **That is a gap in the system.** A slow pipeline is listed only when its connection next has something to do. The copy was read 124 ms before the hang-up, and found no original.

The second needs a node that stalls, and then reads two connections out of order. A timer for each pipeline would mend it, at a cost to every plain write. It is left as a further miss of [that guess](214-a-queue-is-no-evidence.md). `ONCE` has no such gap.
The test now makes sure that its pipeline is being served when it hangs up, as its comment always said, and otherwise begins another. Its assertions are the same, and it fails without the search for copies.

Its last reads shared a buffer with the goroutine that sent the copy, which once gave "short write". They now have a connection of their own.

## A slow disk that counted as stalled

TestLogsThatAreMountedAgainDoNotReviveAGroupThatIsRecovered failed in 12 of 17 runs. It delays a node's syncs by 2 s, which is just when a disk counts as stalled, and then runs `recover`.
That node is also in the placement group. If that group wrote during the survey, as after any election, `recover` rightly refused, and the test waited in vain.
A delay of 1.5 s still failed 3 runs of 10, since one batch can have several syncs. The delay is therefore unchanged. After that one refusal, the test lets the disk recover and begins again.

## A volume that another test kept in use

TestPowerCutsAmongDeltasLoseNothing once got "input/output error" from a volume that it had just mounted again. We take it that another process had copied the mounts, as the tests of the manual do, and so kept the file system that had been shut down.
The volume's comment knows that danger, and its tests are not parallel. But CI runs each test as a process, beside others. Each job now has mounts of its own.

## Left as they are

These failed once each, on four cores that they shared with three or four other tests. CI gives the first two cores of their own, and the last shares with one.

| Test | What it showed |
|---|---|
| TestTheOperatorsCommands | Its script was still making progress at the limit of two minutes. It usually takes 45 s. |
| TestAHotGroupsReadsSpreadAndStayCurrent, with the race detector | Leaders kept changing, until its two minutes were over. |
| TestAlternatingPipelineOutlivesLeaders, with the race detector | Both failovers of one kind took longer than a lease. |

**TestLibrariesLoadAMillionKeysThroughTheProxyOverTLS needs a quiet host.** With 24 to 33% of the time withheld, it failed two runs of three on cores of its own, and one of one on shared cores. Each time another library lacked keys, and two of them reported `late`.
The same load without TLS passed both its runs. Our guess is that TLS can hide a hang-up, so that a client counts as seen only when it takes a reply. That was not traced, nor compared with the last release.
A long lease would make it pass, but the lease is its subject, so it is unchanged. [Entry 415](415-a-busy-reader-lost-sight-of-tls.md) traced it to a needless refusal, and mended that.

## Runs of the changed tests

With the host withholding up to 40%: 20 of 20 each for the two pipelines and the remounted logs, with processes stopped for up to 60 ms. On cores of their own, 8 of 8 for the runaways, and 5 of 5 for each `TestALeaderIsNotDeposedFor…`. Those lost no leader at all.
