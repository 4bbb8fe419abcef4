# S91. A data folder with no room for a name fails the disk at a start

**How it showed.** A node with 256 groups had its data folder on a full ext4. Its `log` and `snapshots` had room. It started, and its disk failed at the first record, in 8 of 8 starts.
With room and a restart it was whole. The other nodes went on, and no answer was wrong. With up to 100 groups it served, and so did 9c0f860.

**Who found it.** A testing model, on real processes, while trying to break [S82](S82-given-up-became-a-weak-point.md)'s fix. It is a cost of [S70](S70-a-log-that-came-back-passed-for-current.md)'s.

**Cause.** Each start renames a `current-*` file for each group. A rename can need a new block in the directory. The start lets that pass, and the log's writer tries again before the group's first record.
If there was still no room, it failed as after any failed write, and stored nothing more until a restart.

**Fix.** The writer waits for room, and tries the name again ten times a second. Meanwhile the disk counts as stalled, and the node's log says why. No record is written before its name is durable, as before.
Only a rename or a creation that found no room is tried again, never a sync. A stop ends the wait.
Nothing waits while the store opens, or while a group is founded or restored, since a stop could not end that. Those fail as before.

**What remains.** The node stores nothing while the folder has no room, where 9c0f860 did. That is the price of S70's fix, since both ways round it are unsafe:

- Write the record without the new name. A copy of the log from before this start would then pass for current, which is S70.
- Remove the old name first. A crash in between leaves no name, and then every log passes for current.

A small file that must be written meanwhile, such as a new map, still fails the disk if it finds no room. A stop during the wait logs that the disk has failed; the next start is as any other.

**Cost.** No format changes. Records queue during the wait, within the same bound as on any stalled disk.

**Tests.** TestAStoreCarriesOnOnceThereIsRoomToNameItsLog fails without the fix, and has lost its mark.
TestARecordThatHasWaitedForRoomStillGivesUpOtherLogs fails without it too. It crashes at every point after the wait, and tries an older log with each. TestNothingWaitsForRoomThatCannotBeStopped holds the exceptions.
One of three real nodes with 256 groups had its data folder on a full ext4. Before the fix its disk failed, and stayed so with room. After it the node was stalled, and stopped in 16 ms when asked.
Started again and given room, it became ready, and served 200 writes with one of the other nodes killed. Each ran once.

**Not checked.** A wait of more than some seconds on real nodes, or one under heavy load.

**Tested** by a model that did not write the fix: one of three real nodes with 256 groups had its data folder on a full ext4. It counted as stalled, stopped within 0.6 s when asked, and waited again after a kill.
It then waited 40 s while the others took about 1 GB of writes, and stayed under 90 MB. Given room, it was ready and had caught up in 1.3 s. No replica was given up, and no answer was wrong. The changed test only lost its mark.
Only read: the wait does not cover a `log` with no room for the run's token, which still fails the disk.
