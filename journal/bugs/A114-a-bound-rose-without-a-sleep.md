# A114. The bound on the floor rose without any sleep

**How it showed.** A leader that was cut off said `unknown` to `FATE` of fresh IDs in a closed term, where it knew the answer. That followed a spell of group time at half speed under load, or a pause of its process just between its readings of two clocks. No answer was wrong.

**Who found it.** A model that did not write the change, while trying to break [A112](A112-a-sleep-forgotten-at-half-speed.md)'s fix on real processes. A112's fix brought the first case, and [A110](A110-fate-at-a-leader-whose-clock-was-set-back.md)'s the second.

**Cause.** The bound missed falls of the estimate of under a millisecond, and took such a pause for a sleep.

**Fix.** A sleep is now what the time since boot has gained on the monotonic clock, less what the estimate has risen since. The fix is the finder's.

**Cost.** None is known.

**Tests.** TestLatestDoesNotCreepUpAtHalfSpeedUnderLoad and TestLatestTakesNoPauseForASleep fail without the fix. Both cases then gave `not-applied` in two runs each, and A112's case still gave `unknown` in three.

**Tested** by a model that did not write the fix: on real processes, the case at half speed gave `not-applied` in two runs of two, and that of the pause in one of one. A replica that had really slept still said `unknown`, in three runs. Both new tests fail without the fix.
In a unit test, a replica that starts as leader and goes to half speed without ever having followed kept the right bound, before and after a sleep. But a pause in the very turn of a replica's first reading still counts as a sleep. That was shown in a unit test only ([A131](A131-a-pause-at-the-first-reading.md), open).
