# 524. The stall of a quarter of a second

## The problem

Runs of a minute at 2 to 2.4 million a second [stalled now and then](410-the-bars-of-speed-at-the-end.md#a-stall-in-runs-of-a-minute), mostly on a fresh machine.
[A trial build](patches/524-trial-build.patch) logged every task, sync, page of a snapshot and sleep that took over 25 ms. Beside it ran `perf`, and the disk's counters were read every 5 ms. All runs had five nodes on a quiet 32-core virtual machine.

We had suspected snapshots, growing tables and the collector. Apart from the causes below, they made no task of over 33 ms. Nor did groups of 830,000 keys, on one node that took 75,000 writes a second for 30 s.

## First cause: copying the heap to huge pages

[Entry 128](128-huge-pages-and-many-connections.md) has a busy process collapse 64 ranges of its heap in a row, and says "we did not time the wait". The machine's host takes back free memory, and needs 5 to 12 ms to back a huge page again.
The kernel copies into such a page while the range is unmapped. So a pass took up to 824 ms, and each of the four long spells of slow answers lay within one of the generator's. The nodes' took up to 381 ms.

That begins two seconds into a load, and again whenever the heap grows, as in a surge or after a failover. The runs of 5 s in `results` lay wholly within it.

| 300 copies each, in turn | Median | 90th percentile |
|---|--:|--:|
| As it was | 5.7 ms | 7.3 ms |
| A huge page is used and freed just before, so that the kernel hands out that one | 1.2 ms | 3.2 ms |

Both that and a rest of twenty times each copy are built. The first rests on the order of the kernel's free lists, which nothing promises; the rest bounds the harm in any case. A heap of 256 MB now needs at least 3 s to move.
Dropping huge pages would have cost the 5 to 15% of entries 127 and 128.

| 2 million a second on 5 million keys, one run each | Tenths of a second with a write over 70 ms, in the first 10 s | The slowest write; read there, ms | Read p99 of the run, ms |
|---|--:|--:|--:|
| Before | 51 | 528; 603 | 202 |
| After | 2 | 134; 145 | 39 |

The host withheld 57 core-seconds in the first run, and 17 in the second.

## A smaller one: the arena's new pages

Turns of 25 to 30 ms remained, about one a node in 35 s, and were clearing pages for the outcome table. All groups begin a bucket at the same moment, but only one page was faulted in ahead, and never a region's first.
Now up to four are, also across regions. That costs at most 6 MiB more. A later run of 12 s had no such turn, but at half the rate, so **the gain is not shown.**

## Second cause: the disk stops

In both long runs on 5 million keys, all five nodes' syncs stood still together: for 70 to 110 ms, and once for 240. They share one virtual disk, and wrote 700 MB a second to it.
In the longest stop the disk completed 25 MB and discarded under 1 MB, and its flushes waited. So the cause seems to lie with the host, but that is not proved. Nodes with disks of their own would commit without the one that waits.

That one stop of 240 ms failed 84,848 operations, with the client of 626331d8. `verdict bench --keys 5000000 --rate 2000000 --duration 60s --json` has it in its timeline, as slow writes beside quick reads.
