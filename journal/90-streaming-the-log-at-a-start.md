# 90. Streaming the log at a start

## The problem

A node with 950,000 values of 1,000 bytes served in 1.3 GB, and needed 3.3 GB to start. Under the limit that the manual
gave it, it died at every start. Replicas have much the same log, so a whole cluster could stay down after a power cut.

A start parsed every segment into the heap, then decided what each replica held, and only then applied the entries.
The log may be four times the snapshots. Small writes were worse than the first report said: a record costs some 400 bytes
in memory besides its data, and values of 32 bytes needed 5.4 times the memory of serving.

## Options

| Option | Result |
|---|---|
| A shorter log | Argued only. The excess shrinks and does not go, and snapshots are written more often. |
| Keep each entry's header, and read its data later | Argued only. With small writes the headers are most of the cost. |
| Judge the log in one pass, and apply it in a second | Argued only. It is the simplest, but reads the log twice, and with large values the disk already bounds a start. |
| Apply while reading, and let the applier decide what a replica holds | Argued only. The rules on damage, old snapshots and logs that were set aside all need the whole log's verdict. Each would need a way to undo. |
| **Apply while reading, but decide from an outline** | Built. |

## The design

`wal.Outline` names a replica's entries by index and term, in space that grows only with the number of terms. All the old
rules now work on outlines, and are otherwise as they were. A window of 3 MiB moves through each segment. An entry goes to its
group's state once a record shows it committed, with 8 MiB waiting at most, on up to eight threads.

That is only a guess. When the verdict is in, `finishReplay` checks that the state's last entry is in the outline and is committed.
If not, it loads the snapshot again. Then it asks the log for the entries that are missing. For a whole log those are the uncommitted
ones, which are in memory. Otherwise the log is read again. Rewriting a damaged log, and bringing back one that was set aside, use the same second reading,
so they are bounded too. A commit index that lags costs only the entries above it, which a leader bounds.

The disk is told nothing: it keeps every entry that its snapshots do not cover. The simulator starts replicas through the same `machine.Replay`.

Two kinds of applied entry are kept, up to 4 MiB a group. Without those that a member has not acknowledged, a power cut would be followed by a
snapshot for every follower that was one entry behind. Without the last stamped one, the saved stopwatch would name no entry, and holds would end late.

`heap.Tend` now begins after the start, since it lets 256 MiB of garbage gather wherever it sees much allocation.

## The independent check

By a model that did not write the design. One node with 64 groups had its keys overwritten for 8 to 12 s, and was killed with a long log. These are three runs each, in turn, on a quiet 32-core machine.
Serving is the resident memory just before the kill. The start is its peak until `/readyz`. The files may have been in the page cache.

| Keys | Log and snapshots, GB | Serving, MiB | Start, d6876b1 | Start, now | Seconds, d6876b1 | Seconds, now |
|---|---|---|---|---|---|---|
| 400,000 of 1,000 bytes | 1.62 and 0.42 | 668 to 696 | 1,530 to 1,572 | 562 to 568 | 1.06 to 1.48 | 1.07 to 1.19 |
| 1,000,000 of 32 bytes | 0.52 and 0.08 | 183 to 199 | 562 to 573 | 184 to 195 | 0.46 to 0.55 | 0.52 to 0.61 |

So a start needs 0.82 to 1.0 times the memory of serving. It takes 0.5 to 0.6 s for each GB of files with the large values, and 0.9 to 1.0 with the small ones, which is about 20% slower than before.
With the large values the log had been 2.1 GB a moment earlier, so it was not quite at its longest. For each GB of *data* the start takes 2.5 s and more, since the log is four times that.

The entries that are kept for a lagging member looked like the weak point, at 4 MiB for each of 64 groups. With one node of three dead, a start needed 0.5 to 0.6 times the memory of serving, which keeps them too.

**Power cuts.** Three nodes ran on a file system that was shut down without a flush, which drops unsynced writes. That was done 15 times under load, and each time again 14 to 398 ms into the start.
All 152,000 answers still held, with their IDs' outcomes, and the sale passed `verdict check`. The first run seemed to double writes, but the test's own loads shared their keys.
Folders that d6876b1 had just written under load, killed or stopped, opened whole twice over.
