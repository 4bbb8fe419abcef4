# S91. A data folder with no room for a name fails the disk at a start

**How it showed.** A node with 256 groups had its data folder on a full ext4. Its `log` and `snapshots` had room. It started, and its disk failed at the first record, in 8 of 8 starts.
With room and a restart it was whole. The other nodes went on, and no answer was wrong. With up to 100 groups it served, and so did 9c0f860.

**Who found it.** A tester, on real processes, while trying to break [S82](bug-S82-given-up-became-a-weak-point.md)'s fix. It is a cost of [S70](bug-S70-a-log-that-came-back-passed-for-current.md)'s.

**Cause.** Each start renames a `current-*` file for each group. A rename can need a new block in the directory. The start lets that pass, and the log's writer tries again before the group's first record.
If there is still no room, it fails as after any failed write, and stores nothing more until a restart.

**Why it is open.** No fix was built. These were weighed:

- Write the record without the new name. A copy of the log from before this start would then pass for current, which is S70.
- Remove the old name first. A crash in between leaves no name, and then every log passes for current.
- Have the writer wait for room. That looks safe, but saves only the restart: the node still stores nothing while the folder is full. The writer waits for room nowhere else, and a stop would have to end that wait.

**Test.** TestAStoreCarriesOnOnceThereIsRoomToNameItsLog is expected to fail. It also holds that no record counts without the name, and that a restart with room finds the replica whole.
