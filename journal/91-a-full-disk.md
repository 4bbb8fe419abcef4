# 91. A full disk

## The problem

Replicas hold the same data, so equal volumes fill together. Writes were taken until `ENOSPC`. After that 0 of 16 seats could be read and released,
also after a restart. Any `ENOSPC` failed the store for good, even that of a temporary file: 20 s after the room was back, 0 of 3 nodes were ready.

## When growth is refused

| Option | Result |
|---|---|
| Below some free space | Argued only. Free space says little. The log grows to four times the snapshots and is cut again, so refusals would come and go. Data that is only in the log has yet to take its room among the snapshots. Kept as a second rule, at 8 MiB, for other programs. |
| **Above a share of what the node could fill**, which is the free space and its own files | Built. That sum does not move when the node writes, so it is measured once a second. The data is measured every 10 ms, and `status` can show a percentage. |

The share is a quarter, as the manual had always asked. A fifth was the first plan, and would have refused writes on disks sized by that manual.
The log's budget is cut to a third of what the snapshots leave. A recycled segment from a time of a larger budget is truncated, or the log would never shrink.
The shortage travels as that of memory does ([journal 92](92-a-memory-limit-by-default.md)).

## Writes that add no data

Overwrites, and refused writes too, pass through the log. They can come faster than snapshots cut it. A log that has filled the disk can then never be cut.

| Option | Result, on three volumes of 128 MiB, with 12 writers of 500 kB values |
|---|---|
| Slow the log's writer to a quarter of the snapshots' rate, and at least 8 MiB/s | **Failed.** A log stopped for good within 20 s, with 1 group and with 16. A snapshot took effect only behind all queued records, twice over. Slowing the writer lengthened that queue, so each round of snapshots let in more than it freed. |
| Slow the leaders' proposals | Argued only. One member whose snapshots fail would slow its whole group, and a member that is catching up would need another rule. |
| **Hold the records, and let the news of a snapshot pass them** | Built. The same runs end in 7 to 10 s, with a kill of all nodes. On ext4 of 160 MiB at 106 MB/s, writes took 54 ms at the median and 123 at worst. |

A snapshot may so be ahead of the log, as one from a peer always could, and as the simulator's disk already allowed. It waits only for the record that gave its replica
an ID, a generation or a blank. At first news always passed. The store's crash and model tests held, but one that wants no snapshot named after a failed
write did not. Now it passes only while records are held, so a disk with room behaves as before.

## A disk that something else fills

- A write that gets `ENOSPC` is tried again. After a failed *sync* the whole batch is written again first, since the kernel may have dropped it. The test's file system does drop it.
- A snapshot or a small file that finds no room is thrown away, and the store goes on. A start waits.
- A failed sync of a folder still fails the store. So does the snapshot of a lossy recovery, whose node has ended the old replica in memory and must not write over it.
- `log/reserve` holds 16 MiB. A change that finds no room truncates it by just what it needs, since the other program would take any more.
  It is made only below 4 GiB free. On every disk it would cost a thousand nodes on one machine 16 GB.

## A member that was away

Its groups may have outgrown it. If it fetched until its disk was full, it could store neither a snapshot nor the deletes, and would never recover.
So the leader's notice gives the state's size, and the member fetches only up to one and a half times its limit. If the group cannot commit without it, it tries anyway.

## Results

Three nodes on four cores, one run each. One client reads and releases a seat every 5 ms, and checks both answers.

| Case | Result |
|---|---|
| The first report's script, on tmpfs | 16 of 16 seats, and 16 of 16 after a restart |
| ext4 of 400 MiB, 64 groups; 800 MiB offered in values of 500 kB, and then overwrites | No release failed; the slowest took 383 ms. Growth stopped at 98 MiB for a limit of 81, by what was under way. All were killed, and ready in 0.7 s. |
| Then another program takes the rest, also before a restart of all | 704 releases, the slowest in 7 ms. Growth resumed 0.6 s after the deletes. |
| ext4 of 100 MiB; 900,000 losing holds with IDs | 585,186 got `no-room`. No release failed; the slowest took 33 ms. |
| The reserve spent too, at two nodes of three | Releases wait. The one group with a waiting write refused reads after some seconds. All were ready 1.6 s after the room was back. |
| Overwrites near the limit, through 14 kills of one node or of all | 7,545 writes, each with a read of the one before; none wrong |

Not tried: copy-on-write file systems, quotas, and volumes that share a pool.

## Tests that changed

| Test | Change | Its scenario |
|---|---|---|
| `TestALeaderWhoseDiskFailsHandsOverAndNeverTriesAgain` | Its failed write is `EIO`, and no longer `ENOSPC`, after which the log must now go on. | `TestALeaderWhoseDiskWasFullReturns` has the handover after `ENOSPC`, and the return. |
| `TestALeaderWhoseDiskRunsOutGivesWayToNearlyFullFollowers` | It waits for the disk to be stalled, and no longer failed. | Unchanged otherwise |
| `TestDisksThatAnotherProgramFillsRecover`, new here | Its flood goes on until a log waits, and the other program takes the inodes too. It waits until all three nodes are short, and not just one. | Its first form was wrong twice. The nodes could outlast 200 writes, and even 8,000, on the room that they recycled, so the wait was never reached. And one write can pass before a follower's shortage has reached its leader. |
