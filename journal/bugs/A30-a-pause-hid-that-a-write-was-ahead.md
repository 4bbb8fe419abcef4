# A30. After a pause of its origin, a write that was ahead could still take effect late

**How it showed.** In a unit test. A node that has yet to hear of group time forwards two writes, and the first ID is just over a minute ahead. Both pass through the log. The node is paused for a minute, and the leader is lost.
The node then proposed the first write again, and it took effect after the second. That is [A19](A19-a-write-that-was-ahead-took-effect-late.md).

**Who found it.** A model that did not write the change, in a review of the fixes.

**Cause.** Such a write is judged once group time is known, less the time that it has waited. That wait was counted in running time, which leaves out a pause, while group time went on.

**Fix.** It is counted by the monotonic clock, from when the write was first sent.

**Cost.** Eight bytes for each proposal.

**Tests.** Two cases of TestAWriteThatWasAheadDoesNotTakeEffectAfterALaterOne fail without the fix. A third holds that a valid ID still commits after a pause. It was not run on real processes.
A suspended machine, whose monotonic clock stops, was not covered: see [A101](A101-an-estimate-hid-that-a-write-was-ahead.md).

**Tested** by a model that did not write the fix: on real processes, with a spare's first writes to a group, IDs 60.02 s and 181 s ahead, and pauses of 45 s and 160 s. Before the fix the first write took effect after the second, 4 times of 4; with it, it got `IDAHEAD`, 12 times of 12.
Valid IDs that were lost before a resend committed after pauses of 110 to 160 s, 26 times of 26. The two test cases fail without the fix. A pause with the first news of group time unread is another case; see [A26](A26-a-valid-id-is-called-ahead-without-a-replica.md).
