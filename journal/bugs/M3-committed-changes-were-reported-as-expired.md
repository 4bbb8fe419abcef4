# M3. Membership changes that committed were reported as `expired`

**How it showed.** The cluster was down for longer than `retention` while 64 groups moved. The moves finished afterwards, but each change that had been open ended as `expired`, without a position: in the command's output, the ledger and the log.

**Cause.** The controller took `expired` for a definite outcome. It says only that the outcome table has forgotten the ID.

**Fix.** The group's members show the outcome, since the controller has one change open for a group. The ledger now keeps the members for which each change was chosen.
The controller waits for a replica's report whose floor has passed the ID: after that state the change cannot take effect, so a stale report cannot mislead.
The same members then mean `not-applied`. Members that differ by exactly that change mean `committed`, at the position that made them.

**What is left.** After a lossy recovery the outcome is truly lost, and stays `expired`. So it does if an operator's own `VERDICT change` has altered the group in the same outage.
If that was the very same change, its position is reported for the controller's. That is open, as [M100](M100-an-expired-change-beside-an-operators.md).

**Cost.** The ledger and a node's report each have one more field, which older releases ignore.

**Tests.** TestChangesHaveTrueOutcomesAfterALongOutageOfThePlacementGroup and TestAnExpiredChangeGetsOnlyAnOutcomeThatTheMembersProve.
TestChangesHaveTrueOutcomesAfterAnOutageLongerThanRetention is the case that first showed it. Since [P3](P3-writes-expired-in-an-outage.md) no ID expires in that case, so it passes without this fix too.

**Checked** by a model that did not write the fix: with P3 in place, the test on real processes passed without the fix, so one was added that does not. It passed in 13 runs of 13, and failed in 3 of 3 without the fix. Reading found no false outcome, and no change that stays open, beyond what is said above.
