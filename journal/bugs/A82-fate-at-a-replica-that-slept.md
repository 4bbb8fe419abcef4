# A82. `FATE` said `not-applied` of an expired ID at a leader that had slept

**How it showed.** While a leader's machine slept, an ID committed in the next term and expired. The leader woke cut off, and said `not-applied` to `FATE` for an earlier term, where the others said `EXPIRED`.
That was true of the attempts up to that term. But an expired ID should never get that answer.

**Who found it.** A testing model, while trying to break [A60](A60-old-news-of-group-time.md)'s fix, on real processes whose monotonic clock could be stopped. The developer of that fix had suspected it.

**Cause.** A replica answers for a closed term by itself if the ID is above the highest that the floor can be. It bounded the floor by its estimate of group time alone, which lacks any sleep.

**Fix.** It goes by the later of that estimate and its wall clock. This holds for followers too.

**Cost.** If a replica's clock is fast by nearly the retention period, or IDs are nearly that old, such questions go to the leader, and need a round of confirmation. Speed was not measured. No format changes.

**Limits.** If the wall clock is as far behind as the estimate, it cannot help, as in [A61](A61-a-slow-clock-hides-old-news.md). This is by argument.

**Test.** TestALeaderWhoseMachineSleptTellsNoFateOfAnExpiredID fails without the fix. The testing model's script gave `unknown` in 2 runs of 2.

**Tested** by a model that did not write the fix: on real processes whose monotonic clock could be stopped, the first case gave `unknown` in 3 runs of 3. A follower that has slept, and the cost with a fast clock, were only read.
