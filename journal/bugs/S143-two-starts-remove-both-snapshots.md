# S143. After an unfinished recovery, a start on an old log can cost both snapshots

Open. [S140](S140-a-failed-recovery-took-effect.md)'s fix brought it, and it is what the fix of [S142](S142-a-start-removed-a-recovery-that-had-served.md) leaves.

**How it showed.** Two of three nodes were lost. The survivor was killed in a lossy recovery, after the new replica's record and before the removal of the old snapshot, which was slowed to 4 s for that.
It started once with an old copy of its `log`, or of its data folder and `log`, beside its current `snapshots`. Then it started with the right files.
The group had no snapshot left, and `recover --accept-data-loss` failed, in four runs of four. A removal that failed with `EIO` did the same in two of two. Without the wrong start, nothing was lost in three runs.
The new history had acknowledged nothing. What is lost is all that the survivor had from before.

**Who found it.** A model that did not write the change, while trying to break S140's fix on real processes.

**Cause.** The old log has no record of the new replica, so that start removes the new snapshot. It cannot tell this from S140, unless the data folder shows that the log is old.
The right log says that the old replica is gone, so the next start removes the old snapshot.

**No fix was built.** The first start could rename the snapshot, and a later one take it back if its log names that replica. That adds a kind of file, and needs a rule for when it may go. There was no time left to test such a change to every start.

**Why S140's fix stays.** S140 was the worse bug. It took one full disk, and an operator who did as advised, and it destroyed acknowledged writes on healthy replicas without a warning.
This one can lose more, but it takes a lost majority, a fault within a few syncs of the recovery's end, and then a start on an old copy, which the manual says to delete. The group then refuses, and gives no wrong answer.

**What to do.** Never start a node from a copy. After a `failed` recovery, check its source's volumes before you start it. If it has happened, and no other node has the group, restore a backup.

**Test.** TestAnUnfinishedRecoveryAndAStartOnAnOldLogLeaveAReplica is expected to fail, and did so in 200 runs of 200. Without S140's fix a replica is left.

Mended since, by [generations](../82-generations.md).
