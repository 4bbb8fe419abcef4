# suspect-20. A node that shared no group with the leader took a cut for distance

**Found by** a model that tried suspected losses on real processes.

**How it showed.** After cuts of 0.4 to 0.55 s, a `DEL` ran up to 0.74 s late at the default timeout. At a timeout of 5 s it undid 44 sales of 96.

**Cause.** The allowance for distance came from the last renewal, which had waited in the cut.

**Fix.** It rests on two round trips that no one cut can have delayed. See [entry 430](../430-late-writes-by-evidence.md). This also ends [distance-1](distance-1-a-freeze-passed-for-distance.md).

**Cost.** One more round trip for the first plain write to a distant leader.

**Tests.** TestNoCutPassesForDistance, TestOneSlowAnswerIsNoDistance and TestDistanceEndsNoLease.
