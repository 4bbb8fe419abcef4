# 174. The bars of a large cluster, run again

## A start

`bench fleet restart` kills a node with 2.2 GB of keys, just after it has loaded them, and again after some seconds of writes at full speed. The log is then at its longest.
Seconds for each GB of keys until the node is ready, on a quiet 32-core machine:

| | After loading | After the writes | Log and snapshots then, GB |
|---|--:|--:|--:|
| **As it was** | 0.87; 0.84 | 1.29; 1.28 | 1.4 and 2.0 |
| Read 24 MiB of the log ahead, not 3 | 0.86 | 1.13 | 1.4 and 2.0 |
| Read 16 MiB ahead, and decode batches in parallel (115e2076, taken back) | 0.93; 0.83; 0.96 | 1.24; 1.35; 1.28 | |
| Snapshots earn two bytes for each of the log's, not three quarters | 0.82 | 0.92 | 0.7 and 2.3 |

The guess that the one reader of the log was the limit was wrong. The last design meets the bar, but gives snapshots nearly three times the share of the disk just when writes are heaviest.
That is what [journal 37](37-the-disk-has-one-queue.md) took from them for the sake of p99, so it was not kept. Its cost in p99 was not measured again.
**The bottleneck is the disk:** the files are 1.5 times the keys, and at the 1.7 GB/s at which snapshots load, they alone take 0.9 s for each GB.

## Other ways to run out

| Case | Result |
|---|---|
| Another program fills only the log's volume at every node; or only the snapshots'; or only the data folder's | Releases go on, also through a power cut, and growth resumes. |
| A node loses its disk while its cluster fills its memory, or its disks, and again once it is full | It catches up with no delete. |
| A node that is behind can open no file at all | It catches up once it can. |
| Twice what fits a disk of 256 MiB, from six pipelines, with 64 or 1,024 groups | Releases go on; a wiped node catches up; all restart. |
| **Large writes to hundreds of groups** | **A node with 384 MiB took 741.** Each leader kept spare batches of its own. They now share a budget, and it takes 341. |
| 1,024 groups in 256 MiB | **Still too much:** up to 300 MiB. A replica's 100 KiB are not counted against the limit. In 512 MiB the node takes 375. The manual says so. |

All but the fourth and the last are tests now. None of these limits on memory was enforced; the peak was read.

## A thousand replacements

`bench fleet age` has 1,000 different nodes join, lose their disks, and be removed. These are runs on four shared cores, in turn.

| | Idle MB/s | Thousand operations a second |
|---|---|---|
| New | 1.12, 1.11, 1.06; once 1.65 | 360, 412; later 360, 527 |
| After 25 | 1.12, 1.14 | |
| After 1,000 | 1.17, 1.19 | 373; later 573 |
| No replacement, but two minutes old | 1.15 | |

So idle traffic is about 7% above that of a cluster in its first seconds, and 2 to 4% above that of one which has merely run for two minutes. By then a log's indexes need a second byte.
The rest is the digest of [journal 85](85-nothing-grows-with-age.md), which comes with the first replacement and does not grow.

## Tests that changed

The helper `onVolumes` mounts its volumes in order, so that one can lie in another. `TestEachCaseOfBenchFleetRunsAtASmallSize` has more cases. None was removed or loosened.

## Every bar

On a quiet 32-core machine, unless it says otherwise. The output (`git show f7a66b02:results/current/scale.txt`) is kept.

| Bar | Figure | Commit | | Designs measured against a miss |
|---|---|---|---|---|
| **A restart within 1.15 times the serving memory** | 0.88 to 0.91 | 20ff8f7c, d99a0135 | Met | |
| A restart in 1 s for each GB | 0.84 to 0.87 after loading; 1.29 with the longest log | 20ff8f7c | Missed | A deeper read, 1.13; parallel decoding, 1.24 to 1.35; a shorter log, 0.92 |
| **Twice what fits memory, or disk** | The tests pass, on four cores; but see 1,024 groups in 256 MiB, above | 0aa2c70e | Met | |
| **1,000 replacements: within 5%** | Rate within the noise; idle traffic +2 to 4% at two minutes of age, and +7% on the first seconds; four cores | 2e387c3b | Met, narrowly | |
| **DNS slow or down** | The tests pass, on four cores | 0aa2c70e | Met | |
| 80 grow to 320 in 15 s, none replaced | 1.9 to 2.8 s; none | d99a0135 | Met | |
| That with no election | 3, 3 and 7 | d99a0135 | Missed | Exact timers, 37, or slack, 16 ([133](133-a-control-plane-that-grows-with-the-change.md)); a survey of all at once, 11, or of 128, 2 to 7. Most follow a suspicion, while 240 starting processes take the cores. |
| 5 grow to 15: p99 within twice | 3.3 to 4 times in the worst second | d99a0135 | Missed | No pace, 106 ms; eight steps, 55 to 63; four, 57 ([173](173-a-controller-that-timed-out-on-itself.md)) |
| A drain: p99 within twice; load within 1.25 | 1.8 to 2.1 times; 1.02 | [journal 119](119-placement-by-load.md) | Not run again | |
| **320 nodes held to 4 cores: usual 5 s later** | p99 of 27 ms before, and 28 after 3 s | d99a0135 | Met | |
| 1,000 nodes ready in 30 s | 12 s | d99a0135 | Met | |
| Idle on 6 cores | 11.5 | d99a0135 | Missed | Fewer wake-ups; echoes for heartbeats ([173](173-a-controller-that-timed-out-on-itself.md)) |
| A kill costs one election | 1 and 1 | d99a0135 | Met | |
| 1,024 groups: 70% of the rate of 64 | 20% on a noisy host; a prototype did 42 to 53% | 1ed0d8aa | Missed | Four ways to gather ([172](172-fewer-rounds-for-many-groups.md)) |
| 0.1 idle cores a node | 0.20, where 64 groups take 0.14; 0.10 on four cores | d99a0135 | Missed | One tick in five; none ([172](172-fewer-rounds-for-many-groups.md)) |
| A kill settles in 100 ms | 30 ms; 20 and 62 earlier | d99a0135 | Met | |
| 30,000 TLS connections in 10 s | 3.0 s | d99a0135 | Met | |
| That with no election | None in three runs; 7 in an earlier one that began at the founding | 1ed0d8aa | Met | On four shared cores, [1,000 handshakes](40-shutting-the-doors.md) a second for each core give 15 to 95, and 400 give 56 to 184. A quarter of the crowd gives none there. Clients and nodes compete for the cores. |
