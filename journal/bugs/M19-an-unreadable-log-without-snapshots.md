# M19. A start without the snapshots gave up a log that it could not read

**How it showed.** In a test of the store, one start met two faults: the log gave `EIO`, and the snapshots were missing, as if their volume were not mounted.
With both back, the replica had its snapshot, but not the entries after it, nor its vote. That is a lost disk, though no byte was lost. Either fault alone does no harm.

**Cause.** A log stays [set aside](S6-a-failed-read-deleted-a-file.md) only while some replica's head in the new log names it. Such a start knows of no replica.

**Fix.** Such a start is refused, and changes nothing in the log. To refuse every start with an unreadable log and no snapshot would also stop a node that rightly has none, and would miss one that lacks only some.
So each snapshot has an empty file beside the log, `needs-<group>-<replica>`, whose name can be listed when no file can be read. It is made before the log hears of the snapshot, and removed before the snapshot is.
`needs-0-0` says that the list is whole. Without it, as in an older release's folder, an unreadable log is always refused. An operator who knows that no snapshot is missing can create that file.

**Cost.** A node that has really lost a snapshot, and cannot read its log either, no longer mends itself: an operator must empty its folder.
A replica's first snapshot and its removal each take one more sync. Speed was not measured. Older releases ignore the files.
An older release's folder has no whole list until a start finds nothing set aside, which is usually the first. Until then, a node that cannot read its log needs an operator too.

**Tests.** TestAStartWithoutSnapshotsKeepsALogThatItCannotRead, TestAStartWithSomeSnapshotsKeepsAllOfALogThatItCannotRead,
TestALogThatIsSetAsideForItsSnapshotsOutlastsAStartThatCannotRead and TestANodeThatRightlyHasNoSnapshotStartsWithoutItsLog.

**Checked** by a model that did not write the fix: the first three tests fail without it. A real node is refused, and loses nothing (TestANodeThatLacksBothLogAndSnapshotsRefusesToStartAndLosesNothing).
No crash leads to a refusal while replicas are made, saved and removed (TestNoCrashMakesAStartRefuseALogThatItCannotRead). A full disk and 1,024 groups were not tried. Two faults were found and mended:

- An older folder that lacked only some snapshots was not refused, and those replicas lost their entries and votes without being blank
  (TestTheFirstStartAfterAnUpgradeKeepsALogThatItCannotRead, TestAnOlderFolderStartsWithoutItsLogOnceTheOperatorDoesAsTold).
- A lost snapshot stayed on the list after its replica was removed, so the next start could be refused for nothing (TestALostSnapshotIsNotNeededOnceItsReplicaIsRemoved).

**Checked** again, by a model that did not write the last change, which refuses an unreadable log in a folder without a list: it was only read, and nothing was found.
