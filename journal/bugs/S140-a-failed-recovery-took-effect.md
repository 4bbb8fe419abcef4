# S140. A lossy recovery that had failed took effect at its source's next start

**How it showed.** Three of five nodes were down. `recover --accept-data-loss` said `failed`, since the source's `log` volume had no room for a name. The three came back with their disks, and all groups served.
The source got room and was restarted, as advised. The four current replicas of one group were then destroyed, with the writes that they had acknowledged since.

**Who found it.** A testing model, on real processes.

**Cause.** The new history's snapshot had got its name, and the log had no record of it. A start took the snapshot with the highest replica ID for the current one. Its members superseded every other replica.

**Fix.** A recovery takes effect with its first record, and nobody hears of it before that. A start removes a snapshot that has no record, if the log is intact and current, and the replica that it does have is whole.
In any other case the record may be in a log that is gone, or the snapshot may be the only copy. It is then kept, and blank, as in [S21](S21-a-snapshot-without-records-passed-for-whole.md).
The `failed` line, `status` and the manual now say that the missing nodes must stay down until the source is back. What is left is [S141](S141-a-failed-recovery-can-still-bind.md).

**Cost.** Such a start reads two snapshots of the group. No format changes.

**Tests.** TestASuccessorWhoseSnapshotFailedIsGoneAtTheNextStart fails without the fix. TestASuccessorsSnapshotIsKeptUnlessTheOlderReplicaIsWhole and TestASuccessorWhoseSnapshotIsDoneOutlastsAPowerLoss hold its limits.
On real processes the first case lost nothing in 5 of 5 runs, one of them with the placement group. It lost a write in the one run without the fix. With the source killed instead, 4 of 7 runs still lost a write, which is S141.

**Not checked.** The simulator does not run the store. No power was cut on real nodes.

**Tested** by a model that did not write the fix: the first case lost nothing in 2 runs, and lost a write without the fix. In 98 recoveries under writes, the source had a real power cut of ext4 at a random step, and 126 more around its next starts. Unrecorded snapshots were dropped 29 times, 151 groups had already served, and no write was lost. Moves, replaced disks and restores with 145 power cuts dropped no snapshot.
The fix as first written has a new, narrow bug. The source of a recovery that had served was killed before it had removed the older snapshot, which was made slow. One start on a copy of `log` from that run, or on an old data folder with its log, then removed the new snapshot, and the next start removed the old one. The group had no data left in 4 of 4 runs, and lost nothing in 2 without the fix.
The old bug also remains if the source first restarts without its `snapshots` volume: `status` asked for the missing nodes, and their write was lost once the volume was back, in 3 of 3 runs. The store's tests passed with each guard of the rule taken out in turn. Foundings and recoveries from a spare were only read.
