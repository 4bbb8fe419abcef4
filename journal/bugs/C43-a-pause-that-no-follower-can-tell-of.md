# C43. A paused leader's hold ends early if no follower that has it can tell of the pause

This bug is open. It is what the fixes of [C7](C7-a-leader-whose-clocks-stopped.md), [C12](C12-a-pause-before-the-first-reading.md) and [C18](C18-a-voter-without-a-report.md) leave.

**How it showed.** One of three voters is down. The leader's machine is paused for 4 s, wakes, and gives a hold to the third. The power fails, and the leader's clock is set right. The hold ends 4 s early if that follower:

1. is a founder that had heard no leader, and its clock is slow; or
2. had its clock set back while its machine restarted, and heard no leader between that and the pause; or
3. was paused with its leader, and its clock is not set right; or
4. loses its disk in the power cut.

In the first three cases that follower's machine must restart too. If only its process does, the hold lasts, by the fix of [C50](C50-a-voter-whose-machine-stayed-up.md).
By argument, it also ends early if that follower has just started empty, and its own clock jumps ahead in place of the leader's. See [C44](C44-a-follower-whose-clock-jumped-ahead.md).

**Who found it.** A model that did not write the change, in a review of the fixes. The author of C18's fix had argued the first case.

**Cause.** Only a follower that saw the leader's reading fall behind its own report knows of the pause. Here none saw that, or it has forgotten. The leader and the voter that was down outvote it.

**Why it is open.** The third case has a twin without a pause: the power cut is 4 s longer, and the follower's clock is set back in it. Every disk and clock then shows the same, and the hold must be gone,
since one wrong clock of three may do no harm. TestAHoldAgesThoughItsOnlyFollowersClockIsSetBackInAPowerCut plays that. The twin of the fourth is a plain power cut with one lost disk and no wrong clock.
The first two have the same twin as the third, just after the follower's start. So, as in [L1](L1-clocks-that-jump-in-an-outage.md), any rule fails one of each pair.

**What was tried.** Every voter whose start rests on its wall clock said that it may have given up any time, as an empty one does. The first three cases then passed.
But one clock that is set back in a power cut then hid that outage for every hold, with no pause at all. The twin failed, and so did three older tests. That would break a promise in one fault to keep it in four at once.

**What to do.** Confirm a sale with a condition on the hold.

**Test.** TestAHoldLastsThoughItsOnlyFollowerCannotTellOfThePause is expected to fail, in each of the four cases. They were run only in the simulator.

**Tested** by a model that did not write the argument: the twins hold, by reading, where the follower's machine restarts. They do not where only its process does. In the simulator the third case then ended the hold 4 s early too, though that follower's report rested on its time since boot, which setting a clock back does not change.
Its twin is then a pause of that machine while the process is down, for which the fault model lets keys expire late. That is now mended, as C50.

**Ended:** Only time spent holding the last entry counts, and that began after the pause. See [79](../79-witnessed-time.md).
