# spared-1. A new leader that freezes is spared until the leases have ended

**Expected to fail:** TestNoFailoverMakesAPipelinesWriteLate.

**Found by** a model that made the tests of a pipeline's order [strict again](F29-more-tests-that-failed-by-chance.md).

**How it showed.** With an election timeout of 1 s, a busy leader was frozen soon after its election. In 20 runs of 20, each such failover refused 500 to 2,590 plain writes, truly. Kills refused none.
In the three failovers whose logs were read, the next election came 460 to 470 ms after the suspicion. [Journal 203](../203-the-last-check.md) had no late write in 44 failovers, so this is a regression.

**Cause, by reading.** Since [history-13](history-13-late-verdicts-with-many-holds-pending.md), a busy new leader is spared for half a timeout of silence, or [400 ms](F24-a-frozen-new-leader-was-spared.md). That is a whole lease. With the default timeout it is 100 ms.

**Not mended,** and no fix was tried. The silence could be bounded by a part of the lease, unless a node is starved or a link is full.
