# orders-1. After a lossy recovery, old replicas that returned served again

**Who found it.** A model that tested the operator's orders.

**How it showed.** Four of five nodes, at a site 40 ms or more away, were named as gone. Later they restarted together with their sync marks. They elected a leader, gave stale values and sold a seat again, and retired 0.3 s later.

**Cause and fix.** Those of [K1](K1-three-moved-folders-served-at-once.md). Four proofs elected at once, while the news of the recovery needed three round trips. They now wait for the fifth voter or the grace period, and the news comes first.

**That was not enough.** If all of a group's old voters returned, as they can after a salvage, they waited for nobody. They sold a seat again before their first call reached the new cluster.

**Second fix.** A restarted node calls the other nodes at once, 16 at most. Until each has answered or refused, its replicas run for leader only beside a voter that has stayed up. A node that has met a successor never ends that wait.

**Why no more is possible.** A node that is silent for a second and two election timeouts is given up. The old voters then have the same disks and messages as after a power cut from which that node has not returned, and there they must serve.
That is the fault model's limit on nodes that are cut off. Asking all of 320 nodes would be 100,000 handshakes in a cold start, so in a large cluster a few survivors may not be among the 16.
Survivors that are frozen, and not yet replaced, stop nobody: a second salvage takes what the returning nodes have.

**Cost.** After a power cut that leaves a node silent, groups that have all their voters elect 1.4 s after the start, and not at once. Each start makes up to 16 calls, and a node whose map is old may get as many copies.

**Tests.** TestOldMembersWithProofsWaitForTheNewsOfARecovery and TestOldVotersThatAllReturnAfterASalvageAskBeforeTheyElect each fail without their fix.
