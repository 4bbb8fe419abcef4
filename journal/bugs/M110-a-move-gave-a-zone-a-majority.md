# M110. A rebalance gave one zone a majority on the way

**How it showed.** Three zones, twice as many nodes as before, and a plain `rebalance`. For seconds, 18 to 28 of 64 groups had most of their voters in one zone. Three drains side by side did that to 55.
That zone was cut off and then lost. It had acknowledged writes by itself, and they were gone.

**Who found it.** A testing model, on real processes.

**Cause.** Only the intended placement looked at zones. A group with two swaps promoted a learner in one zone, and then removed a voter in another.

**Fix.** A step changes one voter, so a zone can get a majority only from exactly half. While a zone has half, and is intended to have less, no learner is promoted there, and only its voters leave.

Some step is always left. Such a zone has a voter that is not intended, and that one can go. If two zones have half each, a voter is intended in a third, and that one can be promoted.
The rule is off while a group has fewer voters than intended, as after a lossy recovery. Any further copy is then better than none, so one zone can hold a majority until the group has grown back.

**Cost.** A dead voter that is to leave can stay longer, while another zone has half. More moves wait for a handover, since the leader may be the only voter that can go. A move waits while a node that is intended is down, in some cases in which it used to go on. No format changes.

**Tests.** TestARebalanceGivesNoZoneAMajority fails without the fix. So does TestMovesBetweenAnyZonesAreSafeAndFinishWithoutTheLeavers, which draws zones, sizes, orders and deaths at random, and requires every move to finish though the leavers stay dead.
TestAGroupGrowsBackThoughAZoneIsDown holds the exception.

**Checked** on real processes, with the testing model's scripts: no group had a majority in one zone in a rebalance of three or of five replicas, or in three drains side by side. A zone that was cut off acknowledged nothing.
Changes that an operator makes with `VERDICT change` are not checked against zones. A zone can still have half: see [M111](M111-a-zone-has-half-during-a-move.md).

**Tested** by a model that did not write the fix: on real processes, the first cases gave no zone a majority. Nor did 121 random runs of drains, moves, rebalances and replacements, with three or five replicas and 79 kills, all of which finished; the code before the fix showed 17 such majorities in 21 runs. Seven times a whole zone died, was drained and was replaced, and every move finished.
In 30,000 random states of the tests' model, every move finished if a majority and the intended nodes were up. A group ended weaker than before only where the old steps ended with a majority in one zone. Growing back after a lossy recovery was only read.
