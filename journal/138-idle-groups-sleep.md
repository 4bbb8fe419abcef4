# 138. Idle groups sleep

## The problem

The target: 1,024 groups on five nodes do 70% of the rate of 64, idle on 0.1 cores a node, and settle a kill in 100 ms. **It is missed.**
Before this change they did 12 to 14%, and idled on 0.4 to 0.56 cores. Ticks were 32% of a loaded node's profile, and late heartbeats
seem to have caused its elections. Once ticks were cheap, the controller's reports were a third of an idle node's.

## What was built

- **Echoes stand for heartbeats** (`replica/sleep.go`). A leader offers that in a heartbeat, and a follower agrees, for about a second.
  It changes only when a member counts as heard. No rule for votes, commits or reads has changed, so the proof has not.
- A calm replica runs one tick in five. A leader whose followers know of its last commit sends no heartbeats. The stamp once a second stays, so time and the ID floor move as before.
- Only above 64 replicas a node. With few, pings between followers would outnumber the heartbeats saved (argued, not measured).
- A host polls only the replicas that wait for something, and measures only those that have changed.
- The controller's rounds slow down with the number of replicas, and hand over one group in 64 at a time.

## Figures

Five nodes and the generator shared four cores of a busy machine. The load is `bench --workload even --sections 16384 --rate 0 --in-flight 8000` for 5 s.
Each figure is one run. Those after a semicolon are from a later spell, in which 64 groups ran 30% slower too, and whose idle samples began sooner after the founding.

| 1,024 groups | Idle cores, median node | Thousand operations a second | Elections in that load |
|---|--:|--:|--:|
| Before | 0.42; 0.56 | 50; 30 | 46; 266 |
| A. Only idle groups sleep; the old controller | 0.19 | 42 | 163 |
| B. Busy leaders and followers are calm too (82b92c57) | 0.13 | 94 | 229 |
| C. Busy followers are calm, and their leaders are not (kept) | 0.12, 0.14; 0.17, 0.18 | 75, 75; 51, 44 | 0, 0; 9, 10 |

64 groups did 353 before; in the later spell, in turn, 244, 243 and 245 before, and 254, 258 and 254 after. So C reaches 17 to 21%.
With a kill at 6,000 operations a second, the slowest write took 102 and 319 ms, and 43 in a build with the rarer ticks described below.
Before, it took 96 ms in one run, but that node led 97 groups and not 205.

**The bottleneck is one round of Raft for nearly every write.** About 1,300 writes are in flight: 20 for each of 64 groups, but barely one for each of 1,024.
No function has over 4% of the profile. Only a log that several groups share would restore the batches.
When idle, the calm ticks are about a third of the cost. A group that has keys also takes 32 KiB for its table of creations; open files do not grow with groups.

## What failed

- **B is faster, and was dropped.** Followers heard of commits and of each other's logs after 200 ms, not 40. With sleep forced on in all stories, verdicts
  came late, old disks went unnoticed, and a lossy recovery lost a write that it otherwise keeps.
- **Calm without a recent echo** made a timeout late, and `unknown` took 805 ms (seed 180).
- **Not waking for the leader's own node** delayed the election after it had lost its disk (seed 296).
- **Sleeping as soon as a member is silent** never told a mute one that it is not heard (seed 597).
- **One tick in fifteen for idle followers** let one with a fast clock time out, and its standing moved the stopwatch ahead. The monitor counted up to a timeout
  of a stall, and the hosts two ticks. Now both count two, and the rarer ticks are gone.

## What sleep costs

- A replica that stops while its node answers pings is found out after about 1.6 s, unless an origin searches for it.
- Three stories fail with sleep forced on. One loses heartbeats but not pings to cause an election. Two depend on the phase of heartbeats, and with a random phase
  fail without sleep too, but less often: a deaf leader is replaced in over 50 ms (166 timings of 300, against 45), and a promotion just after catching up is refused (280 against 134).

No test was removed or loosened. The body of `TestAFollowersFastMonotonicClockEndsNoHold` became a function, which a sleeping group runs too.
