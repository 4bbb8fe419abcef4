# 159. What limits the closed loop

With 20,000 in flight the sale stopped at 1.85M a second, while 14 cores were idle. A trial build timed the loops' tasks. For each node, with 500,000 keys on 32 cores:

| Stage | Runs a second | Each, µs | Waited, ms | With the change below |
|---|--:|--:|--:|--:|
| Reading peers | 1,507 | 80 | 0.1 | 0.1 |
| Reading clients | 1,945 | 177 | 3.4 | 3.3 |
| Shards | 6,705 | 177 | 1.5 | 1.1 |
| Sending | 1,224 | 80 | 0.6 | 0.5 |
| Replying | 4,190 | 67 | 1.2 | 0.9 |

A read passes a shard twice. So it takes two intakes of 4.5 ms, and a write three, which allows 2.05M. **The limit is the pace, and the queues of two loops that are always busy.** It is not the hottest shard or the disk.

## Options

Samples of 2 s, from three sittings. The hosts of the last two were often contended, and only samples with under half a core of stolen time are shown. So each cell is one to three samples, and 5% means nothing.

| Sitting | Intake; a further loop after, ms | Thousands a second | For a core-second | Write median; p99 |
|---|---|---|---|---|
| 1, 5M keys | 4.5; 2, as it was | 1,825 | 142 | ; 25 |
| 1, 5M keys | 4.5; 1 | 1,916 | 120 | ; 34 |
| 1, 5M keys | No wait for the intake | 1,913 | 119 | ; 28 |
| 2 | 4.5; 2 | 1,891; 1,836 | 169; 161 | 14; 26 |
| 2 | **4.5; 1, and shards wait for the readers** | 2,033 | 168 | 12; 25 |
| 2 | The same with 7 | 1,820 | 188 | 14; 24 |
| 3, profile-guided | The same with 4.5; with 5 | 1,973; 1,982 | 152; 167 | 12; 23 |
| 3 | 4; 1, and small batches wait for a second intake | 2,031; 1,994 | 157; 157 | 14; 23 |
| 3 | The same with 4.5 | 1,982 | 166 | 14; 25 |
| 3 | The same with 4; 1.5, and with 4; 2 | 1,818; 1,715 | 170; 192 | 17; 28 |

Calling loops sooner alone is dear, since a shard then starts before the last clients are read, and makes two entries of one intake. So under a pace, shards now wait for quick readers that are running. That is kept.

**Letting small batches wait** (53c74ee1) took entries from 14,000 a second to 9,000 to 11,000. It saved 13 to 19% on five cores, but only 5% on 32, for 2 ms on a write's median. It was removed.
Its first trial showed 2.2M at 139 a core-second, probably because the pacer saw fewer groups and chose a quicker pace.

Other orders of the stages, locked threads and fixed cores were run only while the host was contended, and nothing can be said of them.

## The bottleneck

The last row has it: **the same work costs a fifth more when loops are called twice as soon.** We take that for the waking of idle virtual processors and their cold caches, but have not shown it.
So samples with 500,000 keys reach either 2.0M or 175,000 a core-second, and none reaches both.

## Whole runs said otherwise

Three runs in turn with 5M keys (`git show 85e34205:results/current/closed-loop.txt`) had 1,691, 1,447 and 1,664 thousand a second, against 1,737, 1,679 and 1,685 at 69a0d942.
For a core-second they had 131, 112 and 123 thousand, against 127, 136 and 145. Their best seconds did 2.05M against 1.91, but slow stretches lasted longer, and **the samples had misled us.**
So the peak calls a loop after 2 ms again, and only the wait for readers stays. That combination was not measured on a quiet host.
The new build had all of the day's other changes too. About 1,150 writes in each of its runs were not applied at first, which is not explained.

No test was changed.

## That combination is slower

An even closed loop of 20,000 for 3 s, three times in turn on a quiet host. Thousands a second, and for each core-second:

| 69a0d942 | b63d9f26 | db90a976 | 6b37dcef | d5f90de1 | fd60c843 |
|---|---|---|---|---|---|
| 1,682, 1,838, 1,836 | 1,831, 1,869, 1,846 | 1,503, 1,883, 1,809 | 1,834, 1,840, 1,817 | 1,879, 1,926, 1,903 | **1,555, 1,683, 1,622** |
| 131, 147, 146 | 141, 152, 150 | 115, 164, 150 | 133, 157, 151 | 117, 122, 126 | 119, 124, 146 |

So the loss came after 6b37dcef. We guess that calling loops sooner hid it at d5f90de1. The suspects are the wait for readers (53c74ee1), d4472e68, and segments without zeros (223b187b).
One trial without the first was inconclusive. [Entry 190](190-two-causes-of-a-slower-closed-loop.md) finds the cause.
