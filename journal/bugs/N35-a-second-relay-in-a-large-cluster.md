# N35. In a large cluster, a second relay was found late or never

**How it showed.** Found by a testing model, on 48 real processes, while trying to break the fix of [N30](N30-unknown-two-relays-from-the-leader.md). A node had a link with one peer only, which reached a majority but not the leader.
If the one follower that reached the leader answered first, every write was `unknown` until the cut healed. If the peer was a replica, one write was `unknown` in 3 runs of 4. No write was lost, and no verdict was untrue.

**Cause.** A follower was tried as the second relay only if a majority had answered within an election timeout. The peer was not remembered, and its next turn came after all other nodes', when those answers no longer counted.
Replicas too got their turn as the first relay only in that rotation.

**Fix.** The testing model's, confined to clusters of over 16 nodes. An origin without a relay remembers a peer through which a follower has answered. It also tries one member as the relay in each tick.

**Cost.** In such a cluster, while an origin has had no good news of a group in use for a quarter of a timeout, it sends up to two more probes to each member in a tick. They take no new connection at the origin. The effect on an overloaded cluster was not measured.
Finding a peer that is not a replica can still take over two timeouts, as [the guarantee](../../docs/guarantees.md) says.

**Tests.** TestAReplicaIsSoonTriedAsTheFirstOfTwoRelays and TestTheFollowerThatAnswersFirstIsTriedAsASecondRelay, both the testing model's, fail without the fix.
For them the simulator's `maxNodes` is 64. The fleet tests keep their 24 nodes, as `fleetSize`. Seeds 1 to 60 give the same digests as before, also with boot clocks, and take some 2% longer.
Both cases were run again on 48 real processes, once each, and had no `unknown`. No random seed has a large cluster.

**Tested** by a model that did not write the fix: on 48 real processes, a node whose only peer is a replica had no `unknown` in four cuts. In the other first case it had one, at 0.5 s, in both cuts, and was then served; that is the documented time to find a peer that is not a replica. A node that reached only a minority said `unknown` within 0.5 s.
On 20 nodes with 19 cuts, kills and pauses, six of them cuts that can need two relays, some 750,000 calls showed no loss, stale read or wrong order. Both new tests fail without the fix. By reading, the fleet tests are as strict as before, and the larger `maxNodes` changes only array sizes and one test's boot numbers. The digests were not compared again.
