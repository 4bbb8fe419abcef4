# S20. A start that found an older snapshot voided the intact log

**How it showed.** This is a sibling of [M17](M17-a-missing-snapshot-voided-its-log.md), found by reading and shown in a test of the store. A node that once ran while `snapshots` was not mounted has left snapshots in the folder beneath.
The next such start finds those. With the volume back, the replica had its snapshot, but not the entries after it, and stayed blank. On a majority that loses writes, though no disk has lost a byte.

**Cause.** The log was set aside only if there was no snapshot at all. One that was whole, but older than the log needs, counted as a certain loss.

**Fix.** An intact log is set aside in both cases. A later start that finds the right snapshot takes it back, by the rules of [S6](S6-a-failed-read-deleted-a-file.md).

**Cost.** If the newer snapshot is really gone, the old log takes room until the replica has rejoined, and `status` first advises a restart. No format changes.

**Tests.** TestAnOlderSnapshotDoesNotVoidTheLog. The case was not run on real processes.

**Tested** by a model that did not write the fix: three real nodes were killed under load, and made 208 starts in 106 rounds with faults that pass: older snapshots (62 times at some node), no snapshots, no log, or EIO from a file.
After each round every group served again without an operator, and no write was lost.
