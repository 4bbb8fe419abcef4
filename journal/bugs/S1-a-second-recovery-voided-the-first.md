# S1. A second `recover --accept-data-loss` voided the first, and lost writes that were acknowledged after it

**How it showed.** A recovery that accepts loss writes the whole group to disk. If that took over 30 s, the command said `failed`, but the node went on.
`status` called that node's disk empty, and advised another recovery, which picked another survivor. The first recovery ended and served writes.
Then the second ended, with a higher term, and those writes vanished.

**Cause.** A node reported nothing of a group that it was recovering. It also carried out any call to recover, whatever had happened since the plan was made.

**Fix.** Three rules.

1. A node reports the groups that it is recovering. Their remedy is to wait.
2. A recovery is refused unless its source has applied just the plan's index, and no other survivor has applied more. A group that serves again, or has been recovered, fails that.
3. Before it begins, the source leaves a *claim* with every other survivor in the plan, which stores it in the file `claims`. A survivor with a claim takes no other, and is no source itself.
   So of two runs at once at most one begins, and none begins while the source is silent or restarts. Both of two runs at once may be refused; the next one works.

A later plan may replace a claim once its source has left the map, or has answered both of the plan's surveys and is not recovering. If the source is gone, the operator says so with `--abandon NODE`.
We first had an empty node under its name give that answer. But [no empty node is admitted](M2-empty-folders-ended-intact-disks.md) to a group without a majority, and its folder may only be unmounted.
A claim also ends when its replica is gone, or gets an entry of a later term.

Two runs that see no survivor in common cannot know of each other. Each then names the other's survivors as nodes that must be stopped and emptied, and the operator vouches for that.
The plan tells the source where the node that made it is. That node may have a new address which no map lists yet, and at first its claim could then not be delivered.
A survivor whose disk has failed or stalled keeps a claim only in memory, since waiting for it would stop the recovery.

**Cost.** A new call between nodes, so the peer protocol is raised to 11, and a new small file, which older releases ignore. A recovery waits for one more write at the other survivors.
If its source dies while it writes, the group waits until that node is started again or abandoned, which takes a new flag. Speed was not measured.

**Tests.** TestARecoveryReachesASurvivorThatHasMoved, TestAClaimIsRefusedByAReplicaThatHasAppliedMore, TestASecondLossyRecoveryDoesNotUndoTheFirst, TestNoSecondRecoveryBeginsWhileTheSourceOfTheFirstIsSilent, TestARecoveryWhosePlanIsOutOfDateIsRefused,
TestOfTwoRecoveriesAtOnceAtMostOneRuns, TestAClaimOutlastsARestartAndYieldsOnlyToAPlanThatNamesIt and TestARecoveryThatMayBeUnderWayBarsAnother.

**Checked** by a model that did not write the fix: three runs at once on 16 groups, under load and with three emptied nodes waiting to be admitted. One ran, the others were refused, and the groups grew back.
A survivor at a new address made the recovery fail, and nothing tested that a survivor which has applied more refuses; both are mended. See also [S11](S11-set-aside-replicas-revived-a-group.md).
The tests fail with planted breaks of the claims. The given test differs only in its marks, and the simulator only passes the new arguments. A survivor with a failed disk was not tried.

A second check tried a survivor with a failed disk on real nodes. It does not hold up the recovery, unless it is chosen as the source: that run fails, and the next takes the other survivor.
TestARecoveryReachesASurvivorThatHasMoved fails without its fix.
