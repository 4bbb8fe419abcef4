# A30. After a pause of its origin, a write that was ahead could still take effect late

**How it showed.** In a unit test. A node that has yet to hear of group time forwards two writes, and the first ID is just over a minute ahead. Both pass through the log. The node is paused for a minute, and the leader is lost.
The node then proposed the first write again, and it took effect after the second. That is [A19](bug-A19-a-write-that-was-ahead-took-effect-late.md).

**Who found it.** Someone who did not write the change, in a review of the fixes.

**Cause.** Such a write is judged once group time is known, less the time that it has waited. That wait was counted in running time, which leaves out a pause, while group time went on.

**Fix.** It is counted by the monotonic clock, from when the write was first sent.

**Cost.** Eight bytes for each proposal.

**Tests.** Two cases of TestAWriteThatWasAheadDoesNotTakeEffectAfterALaterOne fail without the fix. A third holds that a valid ID still commits after a pause. It was not run on real processes.
A suspended machine, whose monotonic clock stops, is not covered.
