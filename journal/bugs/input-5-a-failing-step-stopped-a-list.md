# input-5. A step that failed stopped its list, and results were dropped

**How it showed.** With 30,000 consumer groups on an outbox, its carts stayed open and other writes waited for seconds, with no error anywhere. With the outbox at its last ID, carts closed and their results were dropped.

**Who found it.** A model that tested bad input, on real processes.

**Cause.** The trim of the outbox asked every group, and so passed the limit on work. The finisher sent each failed step again for ever. The close ignored an error from the outbox.

**Fix.** From level 12 on, an outbox with over 256 groups is not trimmed, no command may use up its IDs, and a close that cannot append its result fails. At any level, a step that fails is logged and counted as `cart.step-failed`. Its cart gives up its room, and such carts begin again one at a time.

**Cost.** An outbox with so many groups grows until they are removed.

**Tests.** TestACartClosesHoweverManyGroupsItsOutboxHas, TestACartDoesNotCloseWithoutItsResult and TestAStepThatFailsIsReportedAndHoldsUpNoOtherCart fail without the fix. The model's script gets all 300 results.
