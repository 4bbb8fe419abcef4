# M19. A start without the snapshots gives up a log that it cannot read

**How it showed.** In a test of the store, one start met two faults: the log gave `EIO`, and the snapshots were missing, as if their volume were not mounted.
With both back, the replica had its snapshot, but not the entries after it, nor its vote. That is a lost disk, though no byte was lost. Either fault alone does no harm.

**Cause.** A log stays [set aside](bug-S6-a-failed-read-deleted-a-file.md) only while some replica's head in the new log names it. Such a start knows of no replica.

**Fix.** None yet. We tried to refuse a start that has an unreadable log and no snapshot. That keeps the log, but also stops a node that really has no snapshot,
which must mend itself: TestStartsThatEachMissOtherFilesLoseNothing failed. A mark on the whole log, or a file that shows the snapshots' folder to be mounted, should do. Neither was tried.

**Cost.** None.

**Tests.** TestAStartWithoutSnapshotsKeepsALogThatItCannotRead is expected to fail.
