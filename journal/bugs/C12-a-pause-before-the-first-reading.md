# C12. A voter that started during a leader's pause did not report that pause

**How it showed.** A voter started while its leader's machine was paused for 4 s. The leader woke, and sent it a hold of 3 s. The power failed before the hold committed, and the leader's clock was set right.
All three voters were heard in the next election, yet the hold ended 4 s early.

**Who found it.** A model that did not write the change, while trying to break the fix of [L1](L1-clocks-that-jump-in-an-outage.md) with random pauses, cuts and restarts in the simulator. It took 2,377 runs.

**Cause.** By the fix of [C7](C7-a-leader-whose-clocks-stopped.md), a voter says how much time its report has given up, and a new leader believes a low report by that much.
The voter measured that from the readings which it had heard since its start. Here the first one already lacked the pause. So it lowered its report, said that it had given up nothing, and was outvoted.

**Fix.** It measures from the report with which it started, too.

With that alone, one of some thousand fresh seeds failed for late expiry, and so did 17 of 1,200 whose storms had only power cuts, kills and jumping clocks. A clock had jumped hours or a minute ahead, and then back.
So a new leader now ignores a report that is behind its own last entry, if the voter also claims to have given up more than has passed since that entry. None of the 1,200 then failed.

**Cost.** That report rests on its wall clock, so one wrong clock can now make holds late in a narrow case: [C13](C13-a-clock-that-jumps-in-two-outages.md). The fix stays, since a hold that ends early is worse. No format changes.
The report that is ignored could be the only one that knows of a real pause. That takes an earlier pause that some member has not yet caught up with, and that voter's clock set back too.

**Test.** TestAHoldThatAVoterTookJustAfterItsStartDoesNotEndEarly fails without the fix, and TestAHoldAgesThoughOneClockJumpsFarInTwoOutagesInARow without its second part.

**Not shown.** A voter that starts from an empty disk has no report to measure from, so the same may happen to it. In the one story that was tried, the leader lost its office before that voter had the hold.

**Tested** by a model that did not write the fix: the story was played on real processes, built to read their clocks through an offset. The hold of 3 s ended after about 0.5 s in 4 of 4 runs before the fix, and lasted its full time in 4 of 4 after.
The case of an empty disk is real, though: with this fix alone, the hold ended after 0.3 s in 3 of 3 runs, and the simulator shows it too. That is [C18](C18-a-voter-without-a-report.md).
