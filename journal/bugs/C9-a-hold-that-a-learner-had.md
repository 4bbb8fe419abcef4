# C9. A learner's copy let a paused leader's hold end early

**How it showed.** A leader's machine was paused for 4 s. It woke, sent a hold of 3 s to a learner alone, and restarted. The other voters had stayed up. It was elected again, and the hold ended 4 s early.

**Who found it.** A model that did not write the change, while trying to break the fix of [L1](L1-clocks-that-jump-in-an-outage.md). It was seen in the simulator only.

**Cause.** A restarted replica stands aside if nobody else has its last writes. One that has them knows of the pause, and its report lowers the stopwatch.
The learner counted as such a holder, but a new leader uses only the voters' reports.

**Fix.** Only a voter counts as a holder.

**Cost.** That of L1's fix, in one more case. No format changes.

**Test.** TestAHoldThatOnlyAPausedLeaderAndALearnerHadDoesNotEndEarly fails without the fix.

**Tested** by a model that did not write the fix: the story was played on real processes, built to read their clocks through an offset. The hold of 3 s ended within 0.8 s in 3 of 4 runs before the fix, and lasted its full time in 4 of 4 after.
