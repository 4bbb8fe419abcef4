# A115. A deposed leader's estimate passed for a reading of group time

**How it showed.** As in [A111](A111-a-followers-estimate-passed-for-a-reading.md), a write whose ID was just over a minute ahead took effect after a later one. The estimate came from a leader that had been paused for 93 s, and did not yet know that it was deposed. It showed in four clusters of four.

**Who found it.** A model that did not write the change, while trying to break A111's fix on real processes.

**Cause.** That fix believed any node that called itself the leader.

**Fix.** A node without a replica clears a write's ID only by a reading from the leader of the present term. That alone left the wrong order in two clusters of four, since even that leader's estimate runs at full speed between its entries. So the reading must clear the ID by 30 s. The fix is the finder's.

**Cost.** A write that is sent before such a reading, or 30 s after the last, takes one more round trip if a further election comes. That was not measured. No format changes.

**Test.** TestAWriteThatWasAheadIsNotProposedAgainAfterNewsFromADeposedLeader fails without the fix, and TestAnIDThatTheLeadersEstimateOnlyJustClearsMayBeAhead without the margin. With both, the first case kept its order in six clusters of six.

**Tested** by a model that did not write the fix, before it had the margin: the new test fails without it, but **the first case still showed**, in three clusters of five. The deposed leader's estimate no longer clears the ID. But the present leader's time is an estimate too, and at half speed it was a little ahead of group time, as a build with logging showed.
With all voters paused for 75 s, and no deposed leader, the write took effect late in three runs of three, and in one of one before this fix. The margin does not cover that ([A130](A130-the-present-leaders-estimate.md), open). Ordinary failovers at nodes without a replica showed no wrong answer, with the fix or without it.
