# orders-1. After a lossy recovery, old replicas that returned served again

**Who found it.** A model that tested the operator's orders.

**How it showed.** Four of five nodes, at a site 40 ms or more away, were named as gone. Later they restarted together with their sync marks. They elected a leader, gave stale values and sold a seat again, and retired 0.3 s later.

**Cause and fix.** Those of [K1](K1-three-moved-folders-served-at-once.md). Four proofs elected at once, while the news of the recovery needed three round trips. They now wait for the fifth voter or the grace period, and the news comes first.

**That was not enough.** If all of a group's old voters returned, as they can after a salvage, they waited for nobody. They sold a seat again before their first call reached the new cluster.

**Second fix.** Once enough voters hear each other, and all have restarted, each calls the other nodes, 16 at most. It does not run for leader until they have answered or refused. A node that has met a successor never ends that wait.

At first a node made those calls once, at its start. A model that tested the fix let the machines boot 3 s before their switch. The calls were over by then, and the seat was sold twice again, in three runs of three.

**Why no more is possible.** A node that is silent for a second and two election timeouts, while the voters hear each other, is given up. The old voters then have the same disks and messages as after a power cut from which that node has not returned, and there they must serve.
That is the fault model's limit on nodes that are cut off. Asking all of 320 nodes would be 100,000 handshakes in a cold start, so in a large cluster a few survivors may not be among the 16.
Survivors that are frozen, and not yet replaced, stop nobody: a second salvage takes what the returning nodes have.

**Cost.** After a power cut that leaves a node silent, groups that have all their voters elect 1.4 s later. Each node makes up to 16 calls for the groups that get so far within one election timeout, and a node whose map is old may get as many copies.

**Tests.** TestOldMembersWithProofsWaitForTheNewsOfARecovery and TestOldVotersThatAllReturnAfterASalvageAskBeforeTheyElect each fail without their fix.
TestRestartedVotersAskForNewsOnlyOnceTheyHearEachOther has the moment of the calls.
