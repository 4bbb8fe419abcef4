# 191. Reads pass while writes gather

## The problem

A closed loop of 20,000 did 1.8 to 1.9M a second. One period, the intake of 4.5 ms, did two jobs. Reads are five operations in six, and want it short. Writes want it long, since each period costs 64 rounds of Raft and a sync at every node.

## The method

Two runs of one binary differed by a third in operations a core-second, which hid every gain in [159](159-what-limits-the-closed-loop.md). So a trial build took 14 settings from shared memory, and a script changed them every 0.3 s **within one run**.
It tried each alone, then searched about 250 combinations with a Gaussian process, and then took each setting out of the best one. A figure is the median of three to eight samples, on 32 EPYC cores with 500,000 keys. No answer was wrong.

## Each alone

| | Thousands a second | For a core-second | Mean write, ms |
|---|--:|--:|--:|
| As it was | 1,824 | 127 | 14.5 |
| An intake of 3 ms; of 6 | 1,900; 1,790 | 122; 129 | 14.3; 15.1 |
| A further loop after 1 ms; after 3 | 1,972; 1,626 | 121; 129 | 13.1; 16.6 |
| **An intake of 3 ms, and writes with every second** | 1,961 | 136 | 14.8 |
| Of 2.5 ms, and writes with every third | 1,979 | 135 | 15.8 |
| Rounds of 0.25 ms; of 1 | 1,896; 1,841 | 129; 127 | 14.1; 14.5 |
| Followers apply a turn after they have appended | 1,901 | 130 | 14.5 |
| A shard starts its reads a turn before its writes | 1,869 | 130 | 15.4 |
| Sockets are polled every 0.2 ms | 1,868 | 123 | 15.1 |
| Loops yield only when all processors are taken | 1,864 | 128 | 14.9 |
| Clients are read last in a round; peers are | 1,900; 1,786 | 128; 130 | 14.2; 14.9 |
| A shard may have two turns in a round | 1,726 | 128 | 15.6 |

## Together

| | Thousands a second | For a core-second | Mean write, ms | Offered 2.4M: for a core-second | Mean write; read |
|---|--:|--:|--:|--:|---|
| As it was | 1,938 | 150 | 14.1 | 160 | 15.7; 10.7 |
| The best that was found, with 11 settings changed | 2,491 | 157 | 12.4 | 150 | 13.9; 8.6 |
| …but a further loop after 2 ms, not **0.5** | 1,844 | 164 | 16.1 | 169 | 17.9; 11.2 |
| …but no limit of **three** such loops | 2,537 | 154 | 12.0 | 143 | 15.5; 9.4 |
| …but writes with every intake, not **every second** | 2,442 | 143 | 10.6 | 143 | 15.5; 10.7 |
| …but an intake of 4.5 ms, not **3 to 3.5** | 2,317 | 154 | 12.8 | 156 | 14.2; 8.4 |
| …without any one of the other seven | 2,432 to 2,520 | 153 to 162 | 11.8 to 12.5 | 151 to 153 | 12.7 to 13.5 |

The four in bold were built. A fourth loop is still called for a backlog of 6 ms, as before, so a node loses no capacity.

Writes wait in the shard, before the core sees them. Entry 159 had let them wait in the proposer, by each group's own timer. That saved entries but no syncs or frames, since some group always proposed.

## As built

Another sitting, with the second fix of [190](190-two-causes-of-a-slower-closed-loop.md). Each cell has thousands a core-second, and the mean write in ms.

| | Closed loop: thousands a second | There | Offered 2.4M | Offered 1.4M |
|---|--:|---|---|---|
| The old pace | 1,927 | 164; 14.1 | 170; 15.4 | 163; 13.7 |
| A further loop after 0.5 ms | 2,329 | 161; 13.1 | 160; 14.0 | 127; 10.7 |
| **After 1 ms, which is kept** | 2,370 | 171; 12.7 | 162; 14.3 | 146; 12.0 |
| After 1.4 ms | 2,160 | 166; 14.1 | 167; 15.2 | |
| 0.5 ms, and followers put off applying for two turns | 2,461 | 170; 12.0 | | |

**We chose 0.5 ms first, wrongly:** the search had seen only the closed loop, and at 1.4M that cost over a quarter more. What is kept costs 5 to 12% more at a fixed rate, for writes that settle 1.1 to 1.7 ms sooner.
The last row gained 2 to 6% in both sittings. It is not built, and is the next thing to try.

Whole runs with 5M keys (`git show f7a66b02:results/current/peak-pace.txt`) meet the bar of 2.0M a second, and miss that of 175,000 a core-second. The profile is flat. In percent: shards 44, of which applying is 12 and serving reads 7; reading clients 13; replying 12; peers' frames 12; waking and sleeping 7; the log 4.
Profile-guided compilation showed no gain beyond the noise.

No test was changed.
