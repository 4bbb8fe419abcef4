# 37. What the disk really does

**Problem.** Write p99 was many times the median, and on one hot group 5 KB reached the disk for each write, twice what we expected.
Five nodes share one virtual disk (ext4, mounted with `discard`). Each figure is from one run, on a quiet machine (AMD EPYC) or, where it says so, a busy one (Intel).

## The bytes

We suspected the planner, padding, and segments written twice. The counters cleared all three. A write carries 474 bytes of values and takes 546 in the log;
snapshots of a group whose outcomes were still growing added 60 to 100%; and there are five replicas. The values are noise, so compression was not tried.

## What a sync waits for

One thread wrote and synced 64 KiB every half millisecond, while another did something to 512 MiB (busy machine):

| The other | Its MB/s | Sync p50, ms | Max |
|---|--:|--:|--:|
| Nothing | | 0.15 | 2.0 |
| Overwrites, 512 KiB at a time | 1,942 | 0.45 | 4.9 |
| The same, from huge pages | 2,768 | 0.34 | 0.8 |
| Reads, 512 KiB at a time | 2,345 | 0.34 | 0.8 |
| Reads, 8 MiB at a time | 2,353 | 2.8 | 4.2 |
| Deletes the file | | 0.20 | **73** |
| Truncates it, 4 MiB at a time | | 1.6 | 9.7 |

The disk does one thing at a time, and freeing a file is one thing. So:

- A snapshot that has been replaced is held open, and truncated 1 MiB at a time. A draft is allocated 16 MiB at a time, so that it lies in few pieces.
- Snapshots that only serve to cut the log are paced: three bytes for four of the log's, and 32 MiB/s besides.
- A busy log's batch is in huge pages.
- A start has at most three reads of 512 KiB under way. It had eight of 64 MiB, and one for each core.

Together with the larger budget below, these took the hot group, at 150,000 writes a second, from p99 59 ms and max 76 to 27 and 37. Its median stayed at 13 to 15 ms: the leader's loop was nearly saturated.
Reusing snapshot files would avoid the freeing altogether, but needs a hard link or an exchange of names, and room for spares (argued, not measured).

## The budget, and a start

A start reads the snapshots and the whole log, at about 1.3 GB/s. With 2 GB of keys and a log of twice the snapshots, that alone took 6.3 s beside four overloaded nodes, against a bar of 5.
So a larger log is no free way to write fewer snapshots. The budget is now four times the snapshots up to 1 GiB; beyond that it is their size, rising to twice as the
log's rate goes from 32 to 64 MiB/s. Under such a load a 2 GB node still misses the bar.

We had guessed that reading was all of a start. But the loop then replayed the log in ordinary turns, for 3 s. Each shard now does so on its own thread, before the node joins its peers.
With 5 million keys just stocked and 100,000 operations a second, from the kill until ready went from 5.4 s to 3.5 (busy machine). On the quiet one the worst of three
restarts took 3.9 s, and the slowest operation meanwhile 205 ms.

## The cliff

With 5 million keys the tail is still long, and it is the disk's doing. A bare loop of 252 KiB writes and syncs ran at 520 MB/s with p99 0.5 ms until its
file reached 13 GB, and from then on at 250 MB/s with p99 5 ms. It is the size of the files that counts, not how much has been written:

| Busy machine, 34 to 50 s | Files, GB | Written, MB/s | Write p99, ms |
|---|--:|--:|--:|
| 500,000 keys, 220,000 writes a second | 7 | 850 | 16 |
| 5 million keys, 100,000 writes a second among 600,000 operations | 15 to 26 | 470 | 130 |
| The same, with old snapshots never freed | more | 470 | 191 |
| The same, with a log of a third of the snapshots | 15 | 1,200 | 53 |

Both runs at 470 MB/s were smooth until the files passed about 17 GB. We take it that the host has a cache of that size in front of a slower device; we cannot see it.
On the quiet machine, at 600,000 operations a second, p99 was 14 ms with 500,000 keys and 317 ms with 5 million, at the same CPU an operation.

A short log helps only by writing 2.5 times as much, which would use up the disk at a higher rate, so it was not kept. The cure would be snapshots that hold only what has
changed, since most seats never do: the log could then be short and cheap at once, and a start quicker too. That has not been built.
