# C3. Group time that had once been ahead stayed ahead

**How it showed.** Most clocks were ahead for a moment, and were then set right. If the jump exceeded the retention period, every client's ID got `EXPIRED`.
After a jump of 30 s, a busy group was still 29 s ahead two minutes later. An error of an hour would have lasted for days.

**Cause.** The leader fed its own last result to its estimate of [group time](../04-group-time.md), and then took the estimate. That was meant to ride out late readings for five election timeouts.
But the estimate then fell only by the shortest gap between two stamps, which in a busy group is almost nothing.

**Fix.** Once a majority of the clocks has been over a timeout behind for five timeouts, the leader moves time on at half speed, and leaves the estimate out.
Standing still would catch up twice as soon. But then no outcome is forgotten, so memory grows, and time never passes the fence of a lossy recovery, so the group takes no write at all.
A node without a replica goes on estimating at full speed while it is idle. After two minutes it dated its IDs too far ahead, and writes without IDs failed. It now dates none while the readings are far behind its estimate.

**Cost.** IDs still get `EXPIRED` for twice the amount by which the jump exceeded the retention period. Some such time cannot be avoided: the floor has passed those dates,
and if it fell, a forgotten write could be executed again. Meanwhile outcomes are kept for twice as long. Each new leader runs at full speed for its first five timeouts. The first write at such an idle node waits for five timeouts. No format changes.

**Tests.** TestGroupTimeThatWasAheadComesBackWhileTheGroupIsBusy and TestGroupTimeThatWasAheadComesBackWhileLeadersChange.
TestAGroupWhoseTimeIsAheadTakesWritesAfterALossyRecovery and TestAGroupWhoseTimeIsAheadStillForgetsOutcomes keep time from standing still.
TestAnIdleNodeDatesNoIDAheadOfAGroupWhoseTimeRunsSlow covers the idle node.

**Checked** by a model that did not write the fix: the tests fail without it. An idle node without a replica dated IDs too far ahead, which is mended above. Real clocks were not set wrong.

**Checked** again, by a model that did not write the rule for idle nodes: its test fails without it. With right clocks it delayed no write by a timeout, in the simulator,
after 50 s of a held-up status, a cut, an outage, or a freeze of the origin, the leader or every node, with or without an election.
