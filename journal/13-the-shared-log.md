# 13. The shared log: direct I/O, reused segments, and a file interface of our own

**Problem.** At the peak each node logs 170 MB/s, five nodes share one disk, and a core-second must buy
100,000 operations. The same code must also sit idle in 320 processes.

## Direct or buffered

`BenchmarkBusy` in `internal/store` offers 170 MB/s in a round every 2 ms, with snapshots on. One process, 16 s a run,
alternating, on ext4 on a virtual disk. The machine was shared with other work (load average 2 to 7).
CPU is the whole process's, the benchmark's own loop included. A sync's time includes its write.

| | CPU s/GB | sync p50 | p99 | p99.9 |
|---|---|---|---|---|
| `O_DIRECT` | 0.75, 1.07 | 0.32, 0.44 ms | 0.9, 1.7 ms | 3.3, 4.7 ms |
| page cache | 1.43, 1.32 | 0.57, 0.50 ms | 3.4, 3.7 ms | 7.5, 7.5 ms |

Direct I/O won on every figure. It also keeps gigabytes that nobody reads out of the page cache. The price is that each batch
is padded to 4 KiB, which we wanted anyway: a torn write then cannot touch a batch that was acknowledged.

## Pebble's vfs

The design suggested it, because its memory file system can crash. Importing it took a trivial program from 2.4 MB to 8.8 MB and
brought 13 modules. `internal/vfs` is about 250 lines instead, and its test double, `crashfs`, does two things
that this log needs: it tears writes by 512-byte sector, and it refuses I/O that `O_DIRECT` would refuse.

## Segments (argued, not measured)

- A segment's capacity is half the log's size, between 256 KiB and the lesser of 64 MiB and a sixteenth of the budget.
  An idle node holds two files of 256 KiB.
- A new file of up to 4 MiB is filled with zeros first, because small syncs are quicker in written extents. A larger one is only allocated.
- At a steady state files are renamed and reused, and nothing is filled. Each batch names its segment and offset, so old contents never count.
- `Append` takes a lock and queues a struct. Encoding, checksums and all bookkeeping are on the writer's goroutine.
