# C2. A leader whose disk had failed stayed in office if the other disks were nearly full

**How it showed.** Disks of one size fill together, and the leader's ran out first. The others could write, and committed every entry.
Yet no write to that leader's groups got an answer, until an operator stepped in.

**Cause.** A leader whose disk has stalled applies nothing, so it answers nobody. It hands over only to a fit follower, and one with a nearly full disk is not fit.
The commit index moved, so it saw no reason to step down.

**Fix.** A leader steps down when one of its writes has waited for three election timeouts, plus five times as long as the others needed to commit it.
Voters that are not fit already elect each other. Without the second part, disks that are all very slow would depose one leader after another, and hardly commit.
Asking for followers that are quick would not do either: it keeps a dead disk in office for as long as the others are a little slow.

The first fix waited for at least twelve timeouts, and the audit's `failed-disk` saw 2.2 s of silence. It is the comparison with the others that protects slow disks, so that floor was not needed.

The election was slow too. When every voter is unfit, none runs first, and they ran two ticks apart. A candidate asks for votes only once its own is on the disk, which may take longer, so each cut in on the one before.
But its standing shows the new term at once. A voter's patience now begins again whenever it hears of a term that is higher than any in the field so far. That changes only when a voter runs.

Five unfit voters in the simulator, 20 timings each. The time is in timeouts, from the fault until a write is answered.

| The leader | A write takes | Terms, worst | After | Time, worst | After |
|---|--:|--:|--:|--:|--:|
| is killed | 0.25 | 3 | 1 | 4.0 | 2.1 |
| | 1 | 9 | 1 | 28 | 6.4 |
| | 6 | 10 | 1 | 145 | 33 |
| has a dead disk, and uses a term to step down | 0.05 | 2 | 2 | 13.1 | 4.5 |
| | 1 | 7 | 2 | 30 | 15 |
| | 6 | 11 | 3 | 172 | 86 |

Two voters can still begin within one message's delay of each other. With three voters that cost one more term in some timings, and two at worst.
With every node unfit throughout, 12 of 600 seeds once had no leader for too long. Now none has.

Two earlier fixes of the election were dropped. Letting unfit voters keep their usual order failed 40 of those seeds, and spacing the voters by the time of a write failed 14.

**Cost.** Writes still wait for those three timeouts, and for an election. A leader whose disk pauses for that long, while the others are quick, now loses its office even if none can take a handover. No format changes.

**Tests.** TestWritesDoNotWaitLongForALeaderWithADeadDiskAmongUnfitFollowers, TestVotesDoNotSplitWhenEveryVoterIsUnfitAndSlow,
TestALeaderWithADeadDiskGivesWayToUnfitFollowers, TestALeaderWithADeadDiskGivesWayToSlowUnfitFollowers, and
TestALeaderWhoseDiskRunsOutGivesWayToNearlyFullFollowers with the real store. TestABusyGroupCommitsThoughEveryDiskIsVerySlow guards the comparison.
The planted bug "a leader keeps its stalled disk" now takes this rule out too. With the shorter wait the rule mostly made up for that bug, and five catches took 4,110 seeds.
The planted bug "a stalled disk counts as fit" takes out the older rule alone. TestALeaderWithTheOnlySlowDiskHandsOver catches it, and so do two other stories.

**Checked** by a model that did not write the first fix, before the later ones: the simulator's tests fail without the rule, and without its second condition. When every voter is unfit, none runs first, and they run two ticks apart. That is less than a slow write, so votes split until the waits have doubled enough.
With writes of a quarter of a timeout to six timeouts, all 72 runs ended with the write answered, after 11 to 153 timeouts. That was left as it is.

**Checked** again, by a model that did not write the later fixes. They change only when a voter runs or a leader steps down, which the proof leaves free. They were read for a voter whose patience never ends:
that takes a rival that raises its term again and again without asking for votes. The random script of [C8](C8-a-grace-period-from-before-the-loss.md)'s last check had slow, stalled and unfit disks too, and every run ended with a leader. The table was not measured again.

**Tested** by a model that did not write the fix: on five real processes whose disks were all nearly full, the leader's was frozen six times, and the leader was killed three times. Each took one election, and no write waited over 0.4 s.
Slow disks were not tried. The two tests only lost their marks as expected to fail; the planted bug now takes out two rules, so it no longer shows that the first alone is missed.
