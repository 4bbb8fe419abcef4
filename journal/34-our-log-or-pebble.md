# 34. Our own log, or Pebble as the log store

**Problem.** `internal/wal` is 1,400 lines that must be right after any crash. Pebble could keep the entries instead, as it does
for CockroachDB. Five replicas share one disk here, so bytes count as much as cycles.

**Choice.** Our own, by less than the state's margin. At the same load Pebble wrote about 1.75 times the bytes, used 0.7 GB more memory
over five nodes, and had a longer tail. At the peak of `flash-sale` it served 0.91 of the operations, and 0.86 as many a core-second (medians).
With few writes the two are level. The rival is commit `6e8d917` (build tag `pebblelog`), and `d3d742a` removes it.

## The rival

One Pebble 2.1.7 database a node, a key for each entry, one synced batch for all that is queued, and a range deletion when a snapshot
is durable. The queue, the snapshot files and their planner are the same on both sides. There is no compression and no filter, and
compaction is put off (an L0 threshold of 64) so that entries can die first. It recovers after a clean restart; crashes were not tried.

It does not mend a damaged log or carry forward the entries of a stuck group, and it was built with cgo. That, and runs too short
to owe much compaction, favour Pebble. Against it, each entry repeats its group's head (about 15 bytes), and Pebble writes through the page cache.

The method is that of [entry 33](33-state-in-memory-or-pebble.md). Disk figures include snapshots, on both sides.

## Tuning

Closed-loop `flash-sale`, one run each. The rest of this entry uses 64 MiB. A larger memtable wrote less, but was slower.

| Memtable | k ops/s | k ops a core-second | Read p99, ms | Write p99, ms | Memory, GB | Disk, MB/s |
|---|---|---|---|---|---|---|
| 16 MiB | 803 | 49.5 | 27 | 48 | 3.7 | 1,272 |
| 64 MiB | 808 | 48.1 | 28 | 29 | 4.1 | 976 |
| 256 MiB | 684 | 45.7 | 34 | 45 | 5.9 | 756 |
| Our own, two runs | 883, 804 | 59.8, 57.5 | 22, 25 | 25, 28 | 3.3, 3.2 | 601, 556 |

## Results

| | k ops/s | k ops a core-second | Read p99, ms | Write p99, ms | Memory, GB | Disk, MB/s |
|---|---|---|---|---|---|---|
| **`flash-sale`, 10,000 in flight** | | | | | | |
| Our own | 787, 820, 839 | 52.2, 53.4, 53.6 | 25, 24, 23 | 25, 25, 24 | 3.3, 3.2, 3.3 | 539, 564, 574 |
| Pebble | 566, 748, 821 | 37.6, 45.7, 50.0 | 70, 28, 24 | 222, 86, 28 | 4.0, 4.0, 4.0 | 665, 893, 984 |
| **`flash-sale`, 500,000 a second** | | | | | | |
| Our own | 500, 500, 501 | 35.3, 37.7, 40.8 | 18, 19, 126 | 19, 20, 132 | 3.0, 3.0, 3.1 | 361, 350, 349 |
| Pebble | 500, 500, 496 | 31.8, 33.7, 38.1 | 31, 26, 151 | 35, 32, 155 | 3.8, 3.7, 3.8 | 626, 626, 595 |
| **Hot group, writes only, 2,000 in flight** | | | | | | |
| Our own | 151, 135, 166 | 35.2, 30.6, 41.0 | | 25, 26, 23 | 1.1, 1.0, 1.1 | 794, 641, 787 |
| Pebble | 116, 134, 153 | 17.3, 25.9, 28.0 | | 42, 29, 26 | 1.8, 1.8, 2.0 | 793, 943, 1,147 |
| **Hot group, 50 reads to a write, 10,000 in flight** | | | | | | |
| Our own | 570, 569, 593 | 162, 161, 168 | 24, 24, 24 | 24, 24, 23 | 0.8, 0.7, 0.8 | 33, 32, 63 |
| Pebble | 602, 593, 568 | 159, 158, 152 | 23, 23, 25 | 23, 23, 24 | 1.2, 1.2, 1.2 | 72, 72, 69 |

In the third round at 500,000 a second the machine's host was short of CPU, and the generator fell behind on both sides.

The ranges of throughput overlap, and Pebble's best runs are as fast as our median ones. The bytes are what decide.
An entry is written to Pebble's log and then to a table, although nothing reads it there. On `flash-sale` that is 7.1 KB a write
over five nodes, against 4.1 KB, so a disk that takes 1.3 GB/s would be full at about 1.1 million operations a second
rather than 1.9 million (extrapolated, not measured). Pebble also took the binary from 22 MB to 34 MB.
