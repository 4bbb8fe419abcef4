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
