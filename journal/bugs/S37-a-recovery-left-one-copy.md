# S37. A lossy recovery destroyed the other survivors' copies before the new history had a second one

**How it showed.** Three of five nodes were lost, and the two others had everything. The group was recovered from one. The other heard of it within about 100 ms and destroyed its replica.
The source was lost before it had sent the group again. `recover --abandon` then found no data and advised a restore: all 100 seats were gone, in 3 of 3 runs.

**Who found it.** A testing model, on real processes.

**Cause.** A superseded replica must stop voting at once, and its tombstone also takes its files.

| Option | Verdict |
|---|---|
| Keep the replica, but mute | A node holds one replica of a group, so it would still go when its successor is added, before the copy. And every rule about votes would need an exception. |
| Set its files aside with the tombstone | Its last writes are in the shared log, which could then not be cut. |
| **Write a spare before agreeing to the recovery** | Built. Elections, rejoining and the log are as they were. |

**Fix.** A survivor that takes a [claim](S1-a-second-recovery-voided-the-first.md) first writes what it has applied to `snapshots/<group>.spare`. No start makes a replica of that file, so it never votes or serves.
While the node's replica has no state, the spare stands in for it as the source of a lossy recovery, and the claim binds it too. So a silent source still needs `--abandon`.
The spare is removed once the node's replica has state and an entry of a later term than the claim. A node that gets no replica removes it when the map shows a later term and three voters, or all of fewer.

**Cost.** The other survivors write the group once before the source does, so a recovery takes about twice as long, and they need room for one more copy until the group has grown.
One that lacks the room refuses, and the operator makes room or stops it. If it writes for more than 30 s the run fails, and the next one finds the spare written.
A survivor whose disk has failed or stalled still does not hold up the recovery, and keeps no spare. Reports and claims have new fields. Older releases ignore the file.

**Tests.** TestAnotherSurvivorsCopyOutlastsALossyRecovery and, on real nodes, TestTheOtherSurvivorStillHasTheGroupIfTheSourceOfARecoveryIsLost fail without the fix.
TestASpareOutlastsItsReplicaAndAnyCrashAndIsNoReplica and TestASpareDoesNotFillTheDisk cover the file. The first case now keeps 100 of 100 seats.
With the source killed at a random moment of a slowed recovery under checked load, `--abandon` succeeded in 28 of 28 rounds. It had failed in 9 of 12.

**Not checked.** The simulator does not run spares. The time of a recovery of many large groups was not measured.

**Tested** by a model that did not write the fix: on real nodes under checked load, the source was lost in 28 recoveries, and `--abandon` always found the data, with no wrong answer. A spare also outlasted restarts, three kills during its recovery and a full disk, and kept a request's outcome and a hold. A damaged spare was refused. But with a damaged `claims` file, a spare began a second history without `--abandon`. After a full disk, a recovery from a spare repeats the old error until its node restarts, and does not say to restart it.
The fault with a damaged `claims` is [S43](S43-damaged-claims-were-forgotten.md), and is mended.

**Reviewed** by a model that did not write the fix: four planted breaks of the rule that removes a spare passed the server's tests of recoveries. TestASpareIsKeptUntilTheNewHistoryHasOtherCopies now catches each.
That a spare holds only applied entries is no fault, since a lossy recovery from a replica keeps no more. The repeated error is [M50](M50-a-failed-recovery-from-a-spare.md).
