# A110. `FATE` said `not-applied` of an expired ID at a leader that had slept and had its clock set back

**How it showed.** A leader's machine slept for 22 s, with a retention period of 10 s, and its wall clock was set back by as much. Meanwhile an ID committed in the next term, and expired.
The leader woke cut off, and said `not-applied` to a `FATE` for an earlier term. That is true of the attempts up to that term, but an expired ID should never get it.

**Who found it.** A model that did not write the change, while trying to break [A92](A92-a-clock-that-was-set-back-hid-old-news.md)'s fix on real processes.

**Cause.** [A82](A82-fate-at-a-replica-that-slept.md)'s bound on the floor went by the estimate of group time and the wall clock. Both lacked the sleep.

**Fix.** It goes by the time since boot too. The fix is the finder's.

**Cost.** Such a replica waits for a majority, or says `unknown`. No format changes.

**What is left.** If the time since boot stood still too, it is [A61](A61-a-slow-clock-hides-old-news.md).

**Test.** TestALeaderWhoseMachineSleptTellsNoFateOfAnExpiredIDThoughItsClockIsSetBack fails without the fix. The first case was run twice more, and gave `unknown`.

**Tested** by a model that did not write the fix: the first case gave `unknown` twice more. So did 14 runs in which a follower slept with the leader and one of their clocks drifted, where the code before the fix said `not-applied`.
One case got past it, three times of three: if group time is running at half speed, the woken leader's first entry makes it forget the sleep.
