# 33. State in memory, or in Pebble

**Problem.** State in memory limits the data to the memory, and has to be copied out in snapshots. Pebble would lift both
limits. What does it cost?

**Choice.** Memory. Pebble served 0.38 of the operations on `flash-sale`, 0.21 on a hot group of writes, and 0.17 on one of reads.
The rival is commit `6e8d917` (build tag `pebblestate`), and `d3d742a` removes it.

## The rival

Pebble 2.1.7, with one database a node for keys and one for outcomes. Outcomes lead with their date and go by range deletion.
A group commits one batch a turn, which is at most one an entry. There is no Pebble log and no compression; there are bloom filters
of 10 bits, and a block cache of 3 GiB that holds everything. Snapshots for peers are read from Pebble's own.

What it lacks, and whom that favours:

| | Favours |
|---|---|
| Its local checkpoints were hollow: they copy nothing and wait for no flush, so a node cannot restart from one. Memory paid for real snapshots. With real copies it does restart. | Pebble |
| Deadlines are indexed in memory, not on disk. | Pebble |
| It was built with cgo, which keeps Pebble's cache off the Go heap. Verdict ships without. | Pebble |
| A million keys, not five; and runs too short for compaction to settle or any outcome to be deleted. | Pebble |
| `SCAN` finds nothing, and snapshots are not validated. The sale needs neither. | neither |
| Lookups are one `Get` each on the group's own thread, of which a node has four. There is no cache of hot keys before Pebble, and it was not profiled. | memory |

## Method

For this entry and the next two: `compare/rival.sh` in that commit, measured when it stood on `52378e4`. A quiet 32-core virtual machine,
five nodes on one disk, 64 groups, retention 30 s, and the generator on the same machine. Each run has a fresh cluster, 2 s of warm-up,
and 8 s measured (closed-loop `flash-sale`) or 6 s (the rest). `flash-sale` has a million keys, and the hot group 200,000.
The builds took turns, and cells list the runs in order. **Each workload had a machine of its own, so compare only within one.**
Memory and disk are sums over the five nodes; disk counts all that they wrote. Every answer was checked, and none was wrong.

    PEBBLE_HOLLOW_CHECKPOINTS=1 PEBBLE_MEMTABLE_MB=256 compare/rival.sh state ./state 2 8 \
        --keys 1000000 --rate 0 --in-flight 10000 --workers 8

## Tuning

Closed-loop `flash-sale`, one run each. The rest of this entry uses 256 MiB.

| Memtable | k ops/s | k ops a core-second | Read p99, ms | Write p99, ms | Memory, GB |
|---|---|---|---|---|---|
| 16 MiB | 208 | 12.1 | 156 | 145 | 2.2 |
| 64 MiB | 287 | 17.0 | 87 | 73 | 3.1 |
| 64 MiB, real checkpoints | 245 | 15.6 | 117 | 103 | 3.1 |
| 256 MiB | 313 | 18.4 | 80 | 66 | 3.3 |
| State in memory, two runs | 883, 804 | 59.8, 57.5 | 22, 25 | 25, 28 | 3.3, 3.2 |

## Results

| | k ops/s | k ops a core-second | Read p99, ms | Write p99, ms | Memory, GB |
|---|---|---|---|---|---|
| **`flash-sale`, 10,000 in flight** | | | | | |
| Memory | 787, 820, 839 | 52.2, 53.4, 53.6 | 25, 24, 23 | 25, 25, 24 | 3.3, 3.2, 3.3 |
| Pebble | 319, 315, 315 | 18.5, 18.0, 18.0 | 79, 85, 74 | 67, 68, 61 | 3.3, 3.3, 3.3 |
| **`flash-sale`, 200,000 a second** | | | | | |
| Memory | 200, 200, 200 | 16.3, 16.4, 17.1 | 13, 12, 20 | 13, 13, 23 | 2.8, 2.8, 2.8 |
| Pebble | 200, 200, 200 | 13.2, 13.1, 13.0 | 29, 28, 33 | 25, 25, 29 | 3.2, 3.2, 3.2 |
| **Hot group, writes only, 2,000 in flight** | | | | | |
| Memory | 151, 135, 166 | 35.2, 30.6, 41.0 | | 25, 26, 23 | 1.1, 1.0, 1.1 |
| Pebble | 29, 32, 35 | 9.4, 9.7, 11.0 | | 87, 89, 74 | 1.0, 1.1, 1.1 |
| **Hot group, 50 reads to a write, 10,000 in flight** | | | | | |
| Memory | 570, 569, 593 | 162, 161, 168 | 24, 24, 24 | 24, 24, 23 | 0.8, 0.7, 0.8 |
| Pebble | 96, 94, 97 | 50.6, 50.6, 51.5 | 136, 135, 148 | 126, 130, 131 | 0.8, 0.8, 0.8 |

A group is applied by one thread, so the hot group feels the cost of a lookup most.

Pebble did win on one figure: at 200,000 a second its nodes wrote 107, 107 and 106 MB/s, against 156, 152 and 149. But its
checkpoints were hollow, and its large memtables put off writing. It saved no memory here, as its cache was
allowed to hold all the data. Data larger than memory, where it is the only choice, was not measured.
