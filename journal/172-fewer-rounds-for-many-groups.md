# 172. Fewer rounds for many groups

## The problem

[Journal 138](138-idle-groups-sleep.md) missed all three bars for 1,024 groups on five nodes, and had measured them only on four shared cores. `bench fleet groups` now runs the case.
A round of Raft costs the five nodes 100 µs or more, whatever it carries. With an intake every 3 ms, 1,024 groups have less than one write each, and a round of confirmation for every second read.

## The rate

A quiet 32-core machine, a closed loop, and an even load. Each figure is one run of 3 s: thousands of operations a second, and the writes' p99 in ms.

| 1,024 groups | 8,000 in flight | 20,000 | 60,000 |
|---|--:|--:|--:|
| 64 groups, to compare with | 851; 42 | 1,597; 34 | 2,090; 71 |
| Before | 471; 58 | 570; 122 | 786; 205 |
| A. One small entry under way in each group | | 673; 117 | |
| B. Two proposals in each turn of a shard | | 816; 113 | |
| C. 50 ms between a group's entries | | 805; 110 | |
| D. A longer intake above 12,000 entries a second for each processor | 494; 54 | 728; 82 | 876; 186 |
| **E. The same above 7,000** | 354; 45 | 784; 56 | 1,116; 142 |

A to C were prototypes, in an earlier sitting. So **E does 42 to 53% of the rate of 64 groups, and the bar of 70% is missed.**

- A, B and C gather only writes. C makes no more entries than 64 groups do, and still has under a third of their operations a core. We take the rest to be the reads' rounds, ticks, and the cache misses of 1,024 replicas.
- B halved the rate on four shared cores, and C delays every write at light load.
- D and E (`node/stretch.go`) gather reads too, and do nothing until the rounds are many. Clusters of up to 64 groups never stretch.
- D was chosen first, since it never lost. In a later sitting it did only 421 at 20,000, against 1,780 for 64 groups, with the operations a core of no stretch at all.
  We take it that the nodes saturated below the budget. E has the lower p99 in every column. Its cost is the rate of a closed loop with few requests in flight.

**The prototype's gain has not been seen again.** With E, 1ed0d8aa did 311 against 1,540 in one run on a noisy host: 20%. So the budget may not explain D's 421 either.
Both runs had many later changes, and began just after a separate stocking. A regression is not ruled out.

**The bottleneck is a round for each group, of writes and of reads.** Only a log and a confirmation that several groups share would remove it.

On four shared cores nothing helps: 30 to 92 against 600, with up to hundreds of elections in the closed loop. Each node reckons with two processors and gets two thirds of one, so it never reaches the budget.
We take it that once its turns are longer than half a timeout, its groups wake, and their heartbeats lengthen the turns further. That was not mended.

## Idle

| Cores a node, on four shared cores, single runs | |
|---|--:|
| Calm replicas run one tick in five (journal 138) | 0.17 |
| **An idle follower runs none while its leader's node answers** | 0.10, in a window without a round of the controller |
| 64 groups | 0.05 to 0.08 |

Ticks fell from 31% of the profile to 7%. The host keeps the leader's node and the end of the agreement beside each group, so it reads no replica. A request first brings the tracker up to date.
Ticks return once the echo is 80 ms old, so no timeout is late. The simulator's scripts with sleep passed 1,000 seeds. The store also lists a folder of many snapshots less often, which had been 5 to 8%.

**On 32 cores a node still takes 0.20, and the bar is 0.1.** There it has 13 shards on six threads, and takes 0.14 with 64 groups. So the bottleneck is now what a node spends whatever its groups: the wake-ups of shards, pings, and syncs.
The rest is mostly the stamp that each group commits once a second.

## A kill, and the founding

On 32 cores the slowest write around a kill, at 6,000 operations a second, took 62, 20 and 30 ms in three sittings. The bar is 100. On four shared cores it took 69 to 179.

A founding wrote its replicas one after another, with several syncs each: 9 to 19 s. Sixteen at a time take 3 to 6 s.

No test was removed or loosened.
