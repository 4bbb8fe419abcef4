# 151. Freeing files is what stalls the syncs

With 5M keys, a closed loop of 20,000 did 1.25 to 1.58M a second, with a write p99 of 80 to 210 ms. Entry 126 guessed that the disk's host was behind, and proposed to hold snapshots back. That guess was wrong.

A trial build timed every write, sync and truncation, and left out one thing at a time. Five nodes shared 32 cores and one virtual disk, with ext4 mounted with `discard`. Each run measured 20 s after the loading.

| | Thousands a second | Write p99, ms | One node's batches over 25 ms |
|---|---|---|---|
| As it is | 1,516; 1,581 | 97; 93 | 107; 119 |
| Old snapshots and large segments are never freed | 1,688; 1,808 | 36; 34 | 0; 0 |
| No snapshots (the log then wrote 420 MiB a second, not 240) | 1,611 | 50 | 6 |
| Folders in memory | 1,842 | 25 | 0 |

Every write was served, and no answer was wrong. These are one or two runs each, and the host was noisy in those of 1,516, 1,688 and 1,842.

- **The tail comes from freeing.** For 10 s after the loading, snapshots are replaced and the log shrinks, which frees 100 to 600 MiB a second, a MiB at a time. Without the freeing, as many bytes of snapshots stall nothing.
- **It passes.** From the twelfth second on, the unchanged build did 1.64 to 1.89M, with a p99 of 23 to 32 ms in each second.
- **The disk is not what misses 2.0M.** With no disk, the best second did 1.94M. The servers used 14 cores and the generator 6. What limits the loop there was not found.

We take the cost to be that of the discards, but did not try a mount without them. On a lightly used disk, freeing 1, 4, 16 and 32 MiB took 0.7, 1.4, 4 and 8 ms, so fewer and larger steps cost less in all, and more each.

Nothing is changed, since no remedy was measured three times in turn. Two are worth that: steps that grow when the last ones were slow, and whole files freed one at a time with a rest between them.
The first (a MiB for each millisecond that the quicker of the last two steps took, up to 32) had one run, on another machine of the same kind: 1,729 thousand a second, a p99 of 54 ms and 17 slow batches.

The unserved writes of entry 126 did not recur in the three runs here that freed segments. A reading of that change found no fault: a segment is cut only after it has left the free list and its removal is durable, and the log's writer does not wait for the cutting. Their cause stays unknown.
One flaw was seen and left: segments that are being freed count as room on the snapshots' volume, even where the log has its own.

No test was changed.
