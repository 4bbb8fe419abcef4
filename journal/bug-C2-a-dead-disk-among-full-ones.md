# C2. A leader whose disk had failed stayed in office if the other disks were nearly full

**How it showed.** Disks of one size fill together, and the leader's ran out first. The others could write, and committed every entry.
Yet no write to that leader's groups got an answer, until an operator stepped in.

**Cause.** A leader whose disk has stalled applies nothing, so it answers nobody. It hands over only to a fit follower, and one with a nearly full disk is not fit.
The commit index moved, so it saw no reason to step down.

**Fix.** A leader steps down when one of its writes has waited for twelve election timeouts, and for five times as long as the others needed to commit it.
Voters that are not fit already elect each other. Without the second condition, disks that are all very slow would depose one leader after another, and hardly commit.
Asking for followers that are quick would not do either: it keeps a dead disk in office for as long as the others are a little slow.

**Cost.** Writes still wait for those twelve timeouts, and for an election.

**What is left.** Two delays are open. One is that wait: the audit's `failed-disk` saw 2.2 s of silence. The leader cannot tell a dead disk from a slow one, and no shorter wait was tried.
The other is the election. When every voter is unfit, none runs first, and votes split. With writes of one timeout, a write was answered 7 to 28 timeouts after the leader's death; among fit voters it took 3.3.
With every node unfit throughout, 12 of 600 seeds of the simulator had no leader for too long.

Two fixes of the election were tried, and dropped. Letting unfit voters keep their usual order brought that write to 3.5 timeouts. But 40 of those seeds then failed, one at least because two voters ran together round after round.
Spacing the voters by the time of a write brought it to 7 or 8. But some runs still needed five rounds, and 14 of the seeds failed.
TestWritesDoNotWaitLongForALeaderWithADeadDiskAmongUnfitFollowers and TestVotesDoNotSplitWhenEveryVoterIsUnfitAndSlow are expected to fail.

**Tests.** TestALeaderWithADeadDiskGivesWayToUnfitFollowers, TestALeaderWithADeadDiskGivesWayToSlowUnfitFollowers, and
TestALeaderWhoseDiskRunsOutGivesWayToNearlyFullFollowers with the real store. TestABusyGroupCommitsThoughEveryDiskIsVerySlow guards the second condition.

**Checked** by someone who did not write the fix: the simulator's tests fail without the rule, and without its second condition. When every voter is unfit, none runs first, and they run two ticks apart. That is less than a slow write, so votes split until the waits have doubled enough.
With writes of a quarter of a timeout to six timeouts, all 72 runs ended with the write answered, after 11 to 153 timeouts. That was left as it is.
