# S71. A node took another folder's log or snapshots for its own

**How it showed.** Two stores started once with each other's `log`, or each other's `snapshots`. With their own volumes back, the replica had lost its snapshot and its entries.
By argument, a volume from before a restore could also give a replica another cluster's entries or state.

**Who found it.** The author of the fix, with a test, among the siblings of [S70](S70-a-log-that-came-back-passed-for-current.md).

**Cause.** Nothing said whose a volume was. A higher replica ID in it superseded the folder's own replica, whose files were then removed.

**Fix.** The data folder, `log` and `snapshots` each hold an empty file with the same random name. A start on a volume that has data and another name is refused, before it changes anything.

**Cost.** Three empty files, and three listings at a start. Older releases ignore the files. No format changes.

**Tests.** TestAVolumeOfAnotherFolderIsRefusedAndLeftAlone fails without the fix. TestLabelsThatAreLostOrLeftOverStopNoStart holds the starts that must go ahead.
TestSnapshotOfAGoneReplicaNeverComesBack and TestAbortedSnapshotLeavesNothing count the files in `snapshots`, and were **changed** to leave out the label.
TestInitAfterAFailedRestoreFoundsNoEmptyCluster and TestANodeThatLacksBothLogAndSnapshotsRefusesToStartAndLosesNothing remove that folder, and were **changed** to remove the label with it.

**Limits.** A volume that only older releases have used has no label, and gets that of the first folder to use it. A data folder that has lost its own label is not checked.
Nor is a `snapshots` volume that is mounted while the node runs.

**Tested** by a model that did not write the fix: three real nodes were started with each other's `log`, and then `snapshots`, and one with a `log` from before a restore. Each refused, and served every key with its own volumes back. Copies by `cp` and `tar`, a copy onto a folder that had been started empty, and symbolic links stopped no start. Each ran once. The four changed tests were read, and are as strict as before.
