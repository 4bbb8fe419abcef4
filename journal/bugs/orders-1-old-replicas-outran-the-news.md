# orders-1. After a lossy recovery, old replicas that returned served again

**Partly mended.** No marked test shows what is left.

**Who found it.** A model that tested the operator's orders.

**How it showed.** Four of five nodes, at a site 40 ms or more away, were named as gone. Later they restarted together with their sync marks. They elected a leader, gave stale values and sold a seat again, and retired 0.3 s later.

**Cause and fix.** Those of [K1](K1-three-moved-folders-served-at-once.md). Four proofs elected at once, while the news of the recovery needed three round trips. They now wait for the fifth voter or the grace period, and the news comes first.

**What is left.** If all of a group's old voters return, they wait for nobody, so the race remains. That can follow a salvage, and breaks the operator's word that they never start again.

**Test.** TestOldMembersWithProofsWaitForTheNewsOfARecovery fails without the fix.
