# A102. A write whose ID is over three minutes ahead can take effect after later ones

Open.

**How it showed.** In the simulator, a node that has yet to hear of group time forwards two writes of one key. The first ID is just over three minutes ahead. Both pass through the log, the leader is lost, and the node's machine sleeps for three minutes.
The ID is then valid, so the first write is proposed again, and takes effect after the second. It is applied once, and its answer and position are true. But a connection's writes must keep their order.
By argument, the same can follow if the node's estimate of group time is over 30 s too high, and the group is then down until the ID is valid.

**Who found it.** The author of [A101](A101-an-estimate-hid-that-a-write-was-ahead.md)'s fix, among its siblings.

**Cause.** Such an ID leaves no [trace](A26-a-valid-id-is-called-ahead-without-a-replica.md), so only the origin can know that it was ahead. It goes by its estimate, less the wait on its monotonic clock, which lacks the sleep.

**What was tried.** A101's rule, which needs no clock, was built, and mends this up to three minutes. Beyond that the origin asks, and finds nothing.
It then sees just what it sees if a valid write was lost, and the one behind it was a resend that had committed through another node. To say `IDAHEAD` to both brings back A26.

**Left to try.** Neither of these was built. Traces for any ID would let one wrong clock fill the memory for as long as it is ahead ([A62](A62-traces-filled-the-memory.md)).
A node could forward no write until it has a recent reading. That would cost the first write a round trip, and needs the same of every write after a sleep.

**What to do.** Keep the gateways' clocks right.

**Test.** TestAWriteThatWasFarAheadIsNotProposedAgainAfterItsOriginHasSlept is expected to fail.

**Tested** by a model that did not write the fix for A101: it shows on real processes too, with an ID 181 s ahead and a sleep of 182 s, in one run.

**Ended:** no write is forwarded while its ID may be ahead; see [entry 80](../80-forward-only-valid-ids.md).
