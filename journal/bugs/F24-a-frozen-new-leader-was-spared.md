# F24. A new leader that froze was spared for two election timeouts

**Found by** a run of all tests on a busy machine. In TestAFrozenLeaderIsReplacedBeforeTheElectionTimeout, whose timeout is a minute, the failover took 94 s.

**Cause.** The fix of [starved-1](starved-1-slow-was-taken-for-cut-off.md) spares a new leader that is starved, for a time that grew with the election timeout. That was so even if it answered no pings.

**Fix.** It is spared only until it has been silent for 400 ms.

**Test.** The same one, unchanged. On starved cores, six copies of six stuck without the fix, and 30 runs of 30 passed with it.
