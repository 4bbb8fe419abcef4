# A19. A write whose ID was dated ahead took effect after later writes of its connection

**How it showed.** Two testing models found it independently, on real processes. A connection pipelined `REQ a SET k first` and `SET k second`, with `a` dated 60.02 s ahead.
The leader committed both and died before it had answered. Both were answered `committed`, the first at a later position, and `k` stayed `first`.

**Cause.** An ID that is too far ahead passes through the log and leaves no outcome. The origin proposed both writes again in the next term.
The outcome table absorbed the second. The first was no longer ahead, and was executed.

**Fix.** The origin notes which writes it has sent with an ID more than 30 s ahead of its estimate of group time. If a term ends with such a write undecided,
it first asks about everything that it has sent to that group. A leader takes a stream in order, so a write that is absent, though a later one has committed, was ahead, and gets `IDAHEAD`.
The other absent writes are proposed again, in order.

To answer `IDAHEAD` for every such write that is absent would be simpler, but untrue of one that was only lost. For half a minute after a recovery, every new ID is that far ahead.

The first form of this fix used the node's wall clock while it had no estimate. The simulator (seed 1021) then found an ordinary ID answered `IDAHEAD` at a node whose clock was a minute slow.
Now a write that was sent without an estimate is judged once group time is known, less the time that it has waited.

**Siblings.** A write also leaves no outcome if it gets `EXPIRED` or `IDREUSED`. Neither can turn into an execution: the floor and the fence never fall, and a record is forgotten only below the floor.
A sequence stops at a part that is ahead. Within one term a leader takes each serial once. Refusals in the log are recorded. This was checked by reading.

**Cost.** After an election, a node that holds such a write, or has yet to hear of group time, needs one more round trip before it forwards anything to that group. No format changes.

**Limits.** The rule relies on the origin's estimate not being over 30 s too high: see [A101](A101-an-estimate-hid-that-a-write-was-ahead.md).
A resend could make a write that was only lost get `IDAHEAD`: see [A25](A25-a-resend-made-a-valid-id-ahead.md).

**Tests.** Three cases of TestAWriteThatWasAheadDoesNotTakeEffectAfterALaterOne fail without the fix, and another with its first form. The first testing model's script gave the wrong order in 3 of 3 failovers before, and in 0 of 3 after.

**A changed test.** TestOnlyASequenceIsPreemptedWhicheverWayItsAnswerComes now gives its origin an estimate of group time, so that it still forwards in a new term. Its checks are the same. A model that did not write the change broke the code in five ways, and the same cases failed before and after.

**Tested** by a model that did not write the fix: both first scripts now give the right order, with either form of the fix. So did 3.4 million pipelined commands, some with IDs on both sides of the limit, while 201 leaders were frozen, often two in a row or with their last answers lost. Plain writes in the first six seconds after seven restores, with the leader frozen about 50 times, also kept their order, and none got an error. Wrong clocks at the nodes were not tried.

**Since then,** [A26](A26-a-valid-id-is-called-ahead-without-a-replica.md) has made the log remember such a passage. The rule above is left for IDs that are minutes ahead.
