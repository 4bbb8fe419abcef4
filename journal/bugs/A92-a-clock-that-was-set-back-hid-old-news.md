# A92. A clock that was set back hid that news of group time was old

**How it showed.** A node's machine slept for longer than the retention period, and its wall clock was set back by as much. Cut off, it said `not-applied` to a `FAILFAST` write whose ID had committed and expired.
So did a node whose clock was set back while a reply waited through its pause, and a node that had asked a leader that had slept in that way. These are cases of [A61](A61-a-slow-clock-hides-old-news.md).

**Who found it.** The developer who tried to mend A61, in the simulator.

**Cause.** [A60](A60-old-news-of-group-time.md) measures the lag by the wall clock alone, and that can be set.

**Fix.** The lag is also measured by a clock that cannot be set, and the larger counts. That is the time since boot, which includes sleep, or else the monotonic clock. A probe carries both clocks, and the reply echoes both.
While the two clocks keep step, the second lag is no larger than the first, but for rounding. So no refusal is given up.

**Cost.** Probes and statuses have one more number, within peer protocol 13. Speed was not measured.
By reading, a pause that falls just between a turn's readings of the two clocks counts as lag until the next echo.

**Limits.** It does not help if the time since boot stood still too, as in a paused virtual machine, or if a node's first news is no echo of the leader's. Those cases stay in A61.
Where there is no time since boot, which is on all systems but Linux, it covers a pause of the process and may miss a sleep. The check in [A82](A82-fate-at-a-replica-that-slept.md) went by the wall clock alone, until [A110](A110-fate-at-a-leader-whose-clock-was-set-back.md).

**Tests.** These fail without the fix: TestAMachineThatSleptSaysNoNotAppliedOfAnExpiredIDThoughItsClockIsSetBack, TestNewsThatWaitedThroughAPauseMakesNoNotAppliedWrongThoughTheClockIsSetBackMeanwhile
and TestALeaderWhoseMachineSleptMakesNoNotAppliedWrongThoughItsClockIsSetBack. TestANodeWhoseClockIsSetBackStillRefusesPromptly holds what must not be lost. The codec's test has the new fields.
No clock was set back on real processes.

**Tested** by a model that did not write the fix: on real processes whose three clocks could be shifted, a leader slept for 22 s with its clock set back, alone or with a node that asked it. Each case gave `not-applied` before the fix and `unknown` with it, in one run.
`FATE` at that leader still gave `not-applied`, 3 times of 3, which is A110. The reply that waits through a pause, and the claim that no refusal is given up, were only read.
