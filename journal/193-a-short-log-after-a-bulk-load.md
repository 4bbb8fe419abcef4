# 193. A short log after a bulk load

With 5M keys, writes had a p99 of 70 to 360 ms while reads had 21. [Journal 151](151-freeing-files-stalls-syncs.md) blamed the freeing of files, and [157](157-the-disk-after-a-bulk-load.md) the disk's bandwidth too.
This time we printed the size of the files beside the device's time for a write, every two seconds.

**The disk slowed just as the files passed 13 or 14 GB,** from 1,600 MB/s to about 450. [Journal 37](37-the-disk-has-one-queue.md#the-cliff) had found that limit, which we take for a cache of the host's.
The load left each node with 1.3 GB of log, against a budget of 0.27, and with a third of its keys in no snapshot. So the sale shared the slow disk with 3.5 GB of late snapshots, and with the freeing of 5 GB of log.

The pacer was the cause. It gives snapshots three bytes for four of the log's, which saves writing when keys keep changing. New keys must be written once in any case.

## Options

Five nodes on 32 EPYC cores, 20 s with 60,000 in flight. Each row is one run, and each block is a sitting on another host. The output (`git show f7a66b02:results/current/short-log.txt`) is kept.

| | Load, s | A node's log files after it, MB | Most GB | Thousands a second | Write p99 | Read p99 |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 11.6 | 1,259 | 18.0 | 2,128 | 266 | 60 |
| Nothing is ever freed | 13.4 | 1,410 | 21.2 | 1,669 | 253 | 131 |
| All snapshots get two bytes for one | 12.6 | 940 | 15.4 | 1,939 | 151 | 91 |
| *With the day's new pace, and under a profiler:* as it was | 19.5 | 1,511 | 18.8 | 2,492 | 213 | 91 |
| **Deltas catch up** | 18.2 | 403 | 15.8 | 2,434 | 79 | 87 |
| The same with no profiler | 15.9 | 403 | 16.9 | 3,184 | 45 | 50 |

We had guessed that a faster pace would be enough. It was not: two snapshots at a time cannot keep up, since each waits for several syncs.
Now, once the log is a quarter over its budget, eight deltas are written at a time, at four times the pace. Whole snapshots keep the old pace, so a load that keeps changing most keys should write little more than before. That was argued, and not measured.

**By itself this shortens the tail, and did not raise the rate** in the one pair. That is one pair and not three, because a sitting was lost to a fault in our script.

## What is left

The files still grow by 130 to 200 MB a second until outcomes expire. After a minute or so, files are rewritten in turn, and this disk may be slow again. No run was that long.

No test was changed.
