# spared-1. A new leader that freezes is spared until the leases have ended

**Expected to fail:** TestNoFailoverMakesAPipelinesWriteLate.

**Found by** a model that made the tests of a pipeline's order [strict again](F29-more-tests-that-failed-by-chance.md).

**How it showed.** With an election timeout of 1 s, a busy leader was frozen soon after its election. In 20 runs of 20, each such failover refused 500 to 2,590 plain writes, truly. Kills refused none.
In the three failovers whose logs were read, the next election came 460 to 470 ms after the suspicion. [Journal 203](../203-the-last-check.md) had no late write in 44 failovers, so this is a regression.

**Cause, by reading.** Since [history-13](history-13-late-verdicts-with-many-holds-pending.md), a busy new leader is spared for half a timeout of silence, or [400 ms](F24-a-frozen-new-leader-was-spared.md). That is a whole lease. With the default timeout it is 100 ms.

**Mended, but for starved nodes.** An election timeout above the default no longer adds to that silence. A failover whose log we read then took 94 ms.
TestALongElectionTimeoutSparesAFrozenNewLeaderNoLonger fails without the fix.

**Left.** A node that is known to be starved is still spared for 400 ms, with any timeout, which [K26](K26-many-elections-at-a-starved-node.md) needs. On a machine with a load of 85 for 32 cores, the marked test showed the bug in four runs of five.

A model that tested the fix, with two clusters on five cores, saw no gain: 0.33 to 0.50 s in six failovers, against 0.25 to 0.48 before.
