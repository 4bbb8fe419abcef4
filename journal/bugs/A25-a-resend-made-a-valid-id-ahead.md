# A25. After the fix of A19, a valid ID got `IDAHEAD` because of a resend behind it

**How it showed.** Found on real processes by a model that did not write the change, while trying to break A19's fix. A connection to a follower pipelined a write whose ID was 40 s ahead,
and a resend of a write that had committed in that term. The leader died without them. The first got `IDAHEAD`. It was not executed, but the reason was false.

**Cause.** The origin took the resend's position as proof that the leader had passed the first write. That position was the earlier attempt's.

**Fix.** A write is applied after all that had committed when it was sent. The origin draws two conclusions from that. Neither uses an estimate, so neither can hide a write that was ahead.

- A position that it knew to be committed when it sent a write, from its replica or from an answer, is an earlier attempt's, and proves nothing.
- An ID within a minute of its replica's applied time is not ahead at any later entry.

A smaller margin than 30 s was not chosen: with an estimate that is too high, A19 would be back.

**Cost.** Eight bytes for each proposal. No format changes. [A26](A26-a-valid-id-is-called-ahead-without-a-replica.md) is what remained.

**Tests.** The three valid IDs of TestAResendBehindALostWriteDoesNotShowThatItWasAhead fail without the fix. The finder's script gave `IDAHEAD` in 3 of 3 failovers before, and in 0 of 3 after.
The two scripts that showed A19 found no wrong order, in 3 failovers and in 12.

**Tested** by a model that did not write the fix: on real nodes, the first case committed in 3 of 3 failovers, and the first case of A19 kept its order in 3 of 3. Ordered pipelines with IDs round the limit showed no wrong order in 1.6 million replies, while 104 leaders were paused. A26 was only read.
