# S140. A lossy recovery that had failed took effect at its source's next start

**How it showed.** Three of five nodes were down. `recover --accept-data-loss` said `failed`, since the source's `log` volume had no room for a name. The three came back with their disks, and all groups served.
The source got room and was restarted, as advised. The four current replicas of one group were then destroyed, with the writes that they had acknowledged since.

**Who found it.** A tester, on real processes.

**Cause.** The new history's snapshot had got its name, and the log had no record of it. A start took the snapshot with the highest replica ID for the current one. Its members superseded every other replica.

**Fix.** A recovery takes effect with its first record, and nobody hears of it before that. A start removes a snapshot that has no record, if the log is intact and current, and the replica that it does have is whole.
In any other case the record may be in a log that is gone, or the snapshot may be the only copy. It is then kept, and blank, as in [S21](bug-S21-a-snapshot-without-records-passed-for-whole.md).
The `failed` line, `status` and the manual now say that the missing nodes must stay down until the source is back. What is left is [S141](bug-S141-a-failed-recovery-can-still-bind.md).

**Cost.** Such a start reads two snapshots of the group. No format changes.

**Tests.** TestASuccessorWhoseSnapshotFailedIsGoneAtTheNextStart fails without the fix. TestASuccessorsSnapshotIsKeptUnlessTheOlderReplicaIsWhole and TestASuccessorWhoseSnapshotIsDoneOutlastsAPowerLoss hold its limits.
On real processes the first case lost nothing in 5 of 5 runs, one of them with the placement group. It lost a write in the one run without the fix. With the source killed instead, 4 of 7 runs still lost a write, which is S141.

**Not checked.** The simulator does not run the store. No power was cut on real nodes.
