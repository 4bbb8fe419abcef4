# S82. A full disk or one bad small file cost a node that had never had a recovery

**How it showed.** A node did not start if its data folder had no byte left, or if `given-up` could not be read. Forty bad bytes in that file blanked every replica.
A cluster of one node then stopped, and was told to look for another log that did not exist.

**Who found it.** A testing model, on real processes, while trying to break [S70](S70-a-log-that-came-back-passed-for-current.md)'s fix, which brought it.

**Cause.** That fix made every start read and rewrite `given-up`, which has one copy.

**Fix.** The record is in the names of empty files, `current-<group>-<token>`, and changes by a rename. Those seldom need a block, and have no contents to be read or damaged. Lossy recoveries use them too.
A `given-up` from an older release is turned into such names at the first start, and removed. [If it is damaged then](S52-a-damaged-given-up-was-forgotten.md), the log now says so.

**Cost.** One empty file in the data folder for each group, and a rename of each at a start. Speed was not measured.
Older releases would not see these names, but they do not start on a log of version 7. No version is raised.

**Tests.** The helper `failReads` is **restored**: it spares no file, and its tests fail without the fix. So does TestWhichLogIsCurrentDependsOnNoSmallFile. TestWhatAnOlderReleaseGaveUpStaysGivenUp crashes the change of form at every point.
TestADamagedRecordOfWhatWasGivenUpMakesEveryLogBlankOnce was **changed** to write the old file itself. It asks the same.
On real nodes, a start on a full tmpfs served. The other two cases served too, having no such file. Each ran once.

**Limits.** An older release's `given-up` that cannot be read [stops the start](M41-an-unreadable-record-of-recoveries.md), as it did in that release. A file system with no room even for a name was not tried.

**Tested** by a model that did not write the fix: five real nodes were upgraded from 9c0f860 in the middle of a lossy recovery, while four logs were away. Those stayed given up when they came back, also after 15 kills during the first starts, and with `given-up` damaged. With that file removed, the old group served. In one of 19 such runs the recovery that followed lost 40 keys, written just before every node was killed. It may do so, but the cause was not established.
`failReads` is as it was at 9c0f860, and the changed test still fails if the damage is ignored.
A node on a full tmpfs served, and so did one whose data folder was on a full ext4, with up to 100 groups. With 256 a rename did need a block, so the disk failed until it had room and a restart, where 9c0f860 served. Nothing was given up. That is [S91](S91-no-room-to-name-the-log.md).
