# orders-3. On narrow links a lossy recovery failed, whatever `--timeout` was

**Found by** a model that tested the operator's orders.

**How it showed.** On 50 Mbit/s, a recovery of 24 groups of 1.5 MB failed within 20 s with `unexpected EOF`, run after run.

**Cause.** The node that answers a call gave its whole reply 5 s, the limit that is meant for a stranger's handshake. 64 fetches shared two links. The request had the same limit; see [orders-4](orders-4-a-restore-through-one-port.md).

**Fix.** Only the handshake and the verb have those 5 s. A request or a reply then goes on for as long as it moves, and ends after 30 s without progress. The caller's own timeout bounds the whole.

**Cost.** A stalled reply keeps its memory for 30 s. Without TLS, so does a stalled request, which still counts as a guest.

**Tests.** TestACallTakesAsLongAsItsLinkNeeds.
