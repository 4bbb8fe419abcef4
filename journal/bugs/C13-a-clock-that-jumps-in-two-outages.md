# C13. One clock that jumps in two outages in a row can make holds late

This bug is open. The fix of [C12](C12-a-pause-before-the-first-reading.md) brought it.

**How it showed.** In the simulator, a voter restarts with a clock that has jumped 4 s ahead. Soon afterwards the power fails for 4 s, and that clock is set back. A hold of 3 s is then still there.

**Who found it.** The author of that fix, while looking for its cost.

**Cause.** The voter finds its leader's reading 4 s behind its own report, and says that it has given up that time. It cannot tell whether its clock jumped or the leader's machine was paused.
After the power cut its report is 4 s low, and is believed by as much as it has given up.

**Limits.** Holds end late, by no more than the outage or either jump. Jumps that are both longer than the outage do no harm. The voter forgets the amount once every member has caught up, which takes a few seconds if all are up.

Since [L1](L1-clocks-that-jump-in-an-outage.md)'s fix times an outage by the time since boot, the voter's machine must restart both times, or count as restarted. If it stays up through the first outage, the voter gives up nothing. If it stays up through the second, its report is right.
TestAHoldAgesThoughOneClockJumpsTwiceIfItsMachineRestartsOnlyOnce holds that. Across two boots that clock says nothing of the outage, so it cannot mend the rest.

Since the fix of [C18](C18-a-voter-without-a-report.md), a voter that has just started empty needs no first jump. Nor does a founder of a restored group, whose stopwatch is behind the wall clock.
Such a voter is also believed if its report is low because it was long on the way, and holds are then late by that delay. The last two cases were argued, not run.

Since the fix of [C44](C44-a-follower-whose-clock-jumped-ahead.md), the clock that is set back may be another voter's.

**One case is mended.** One jump ahead used to be enough. If the voter was then paused, its first reading waited, and replaced its report. It gave up the jump and the pause, and was believed if no later reading came before an election.
Random runs with a time since boot found that, in seed 700076, one of 1,500.
Now every voter refuses an old first reading after a start, as one without a report already did ([C25](C25-a-first-reading-that-waited-in-the-network.md)). Its entries are refused with it, so this can end no hold early.
They take one more round trip if the leader has not heard that voter's present clock. TestAHoldAgesThoughAVoterWhoseClockJumpedIsPausedBeforeItsFirstReading has lost its mark, and fails without the fix. Only its author checked it.

**Why it is open.** If only that voter and the leader have the last entries, the nodes see just what they see in C12, where the hold must stay.
Where another follower has them too, as in the test, its report could overrule the low one. But then one clock that jumps ahead could end a hold early after a real pause. That was not built.

**Tests.** TestAHoldAgesThoughOneClockJumpsInTwoOutagesInARow, TestAHoldAgesThoughOneClockJumpsAheadAndThenAnotherBack and TestAHoldAgesThoughAVoterThatStartedEmptyHasItsClockSetBack are expected to fail.

**Tested** by a model that did not write the fix: the mended case was only read, since it needs a clock that jumps. On real processes, restarted voters rejoined in each of the crash loops and pauses that were tried, with links of up to 20 ms each way, and no hold ended early or over 0.94 s late.

**Ended:** Wall clocks have no effect on expiry. That a power cut of every machine is not counted is now the stated rule. See [79](../79-witnessed-time.md).
