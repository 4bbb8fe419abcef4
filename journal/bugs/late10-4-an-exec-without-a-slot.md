# late10-4. A refused `ONCE id EXEC` without a slot ended its connection

**Found by** a model that tested the fixes of late writes.

**How it showed.** After such an `EXEC` without `MULTI`, or a transaction after `SELECT 1`, the next write was refused and the connection closed.

**Cause.** The ID was [left open](../275-the-order-of-a-resent-pipeline.md), and with no slot it cannot be cancelled.

**Fix.** An `EXEC` without `MULTI` leaves no ID open, since no resend of its pipeline can run it.

A transaction whose commands were all refused for its connection's state was mended [later](door11-4-two-needless-refusals.md).

**Test.** TestAnExecWithoutMultiHoldsUpNoLaterWrite.
