# 271. One sync for an intake

## The problem

At 240,000 operations a second the log took 15% of the servers' time, and waking its threads more. A node made about three batches for each intake. Each small one started a goroutine for its copy, and each file waited twice: for the write, and for the sync.
On disks of 1 to 2 ms most batches were over 16 KiB, and so waited for two syncs in turn ([121](121-one-sync-on-a-slow-disk.md) began to copy them only at 5 ms).

## Three changes

**Both files in one call.** `vfs.PairWriter` gives the kernel the batch and its copy with one `io_submit`, each with `RWF_DSYNC`, and waits once. Where that is refused, the old way remains.
It is used only for direct I/O on ext4 and XFS, since other file systems may do the two in turn. The prototype had missed three things:

- Such a write can outlive a killed process, and its lock on the folder, because `fastexit` keeps the address space alive. On a stalled disk it could land on what the next process has written.
  So the writer holds a shared `flock` on both files, which the kernel keeps until the last write has ended, and a start waits for those. This is argued from the kernel's counting of references; the test holds the files open instead.
- Without `fastexit`, the end of the kernel's queue would delay the closing of a killed node's sockets (argued). So other processors than amd64 keep the old way.
- The slow disks of our tests delay `fdatasync`, and would have delayed nothing. They now delay `io_submit` too.

**A copy whenever it is quicker than a sync,** reckoned at 48 MiB/s and not 20. The threshold of 5 ms is gone. A disk that is slow for lack of bandwidth gets at most that rate more.

| Added to each sync | Write median and p99 with copies up to 16 KiB, ms | As built |
|---|---|---|
| 1 ms | 10.6; 16.6 | 8.2; 14.1 |
| 2 ms | 13.9; 19.8 | 9.9; 15.9 |

That is one run each, at 240,000 a second on a quiet 32-core machine. The cores were the same.

**Peers' entries wait a tenth of an intake for each other,** 0.3 ms at most. Before, the first began a batch, and the rest waited for its whole sync. The disk's writes fell from 20,500 a second to 15,000, and the median write took as long.
A wait of 0.6 ms gave 14,100. Without a pace nothing waits, and a vote never does. At the peak it changes nothing.

[274](274-what-rounds-cost-now.md) has the cores that each saves.

| Not built | Why |
|---|---|
| A loop submits the batch, and `epoll` tells of its end | It would save waking the writer, about 3%. But `io_submit` can block, and a full disk makes the writer wait. |
| `io_uring` | Containers commonly refuse it. |

## Tests

`TestPowerCutsUnderLoadAndDuringTheStartLoseNothing` passed 30 cuts on ext4. The file system that tests can crash takes the old way, whose bytes and order are the same.

`TestOnlyAPacedLeadersOwnEntriesWaitForASync` demanded that a peer's entry never waits. It is now `TestOnlyAPacedNodesEntriesWaitForASync`, with the same steps and three more for that wait.
