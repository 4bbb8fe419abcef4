# 15. When to snapshot

**Problem.** A segment can go only when every group with entries in it has a later snapshot. Under even load all 64 groups need one at
the same moment, so waiting for the budget would write the node's whole state in one burst, in front of the log.

**Choice.** The groups that hold old segments queue, oldest first, for evenly spaced turns over three quarters of the budget, two at a time.
The first lap starts early; after it the groups stay spaced, and each is saved once a lap. A first version made a lone group take its turn at a quarter of the budget,
which would have cost a single hot group four times the snapshots. That was seen on reading, not in a run.

The budget was twice the snapshots' size; [37](37-the-disk-has-one-queue.md) has today's rule, and the pacing. `BenchmarkBusy` wrote 1.51 to 1.52 bytes for each byte offered at that ratio, with the log ending at 968 to 1,033 MiB of a budget of 1,024.

**A group that cannot snapshot.** One that has lost its majority holds uncommitted entries for ever, and would keep the whole node's log from shrinking.
The writer remembers each group's uncommitted entries, and writes them again when their segment has grown old. A group that ignores its turn for two segments stops delaying the others.

## Five nodes on one disk

Five copies of the benchmark at once, 10 s, offer 850 MB/s of log and write about 1,240 MB/s, which is about all that this disk has.
They kept up, with sync p50 1.0 ms and p99 15 to 18 ms (against 1 to 2 ms for one node alone), at a load average of about 15.
So at the peak, snapshots decide the tail. A `LogBudget` of four times the state brought the bytes written down to 1.3 for each offered.

Spreading turns over 15/16 of the budget, and never deleting old snapshots, were each tried once. Other work took the load average to 45 during those runs, and
the unchanged code's p99 rose to 20 ms, so they show nothing. Deleting was later measured by itself, and does stop this disk (37).

## Recovery

`BenchmarkOpen` reads 4.0 GB of log and 2.3 GB of snapshots in 2.9 s (mean of two, 32 cores, little other load). Snapshots load in parallel with eight readers of the log.
The snapshots' indexes are read first, so that the data of entries which they cover is checked but never copied.
