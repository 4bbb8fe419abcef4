# A115. A deposed leader's estimate passed for a reading of group time

**How it showed.** As in [A111](bug-A111-a-followers-estimate-passed-for-a-reading.md), a write whose ID was just over a minute ahead took effect after a later one. The estimate came from a leader that had been paused for 93 s, and did not yet know that it was deposed. It showed in four clusters of four.

**Who found it.** Someone who did not write the change, while trying to break A111's fix on real processes.

**Cause.** That fix believed any node that called itself the leader.

**Fix.** A node without a replica clears a write's ID only by a reading from the leader of the present term. The fix is the finder's.

**Cost.** A write that is sent before such a reading takes one more round trip if a further election comes. That was not measured. No format changes.

**Test.** TestAWriteThatWasAheadIsNotProposedAgainAfterNewsFromADeposedLeader fails without the fix.
