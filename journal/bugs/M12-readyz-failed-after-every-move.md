# M12. `/readyz` said that a healthy group had no leader, after every move

**How it showed.** After a replica had left a node, that node answered 503 for about four election timeouts. A rebalance did so to many nodes at once, and a load balancer would drop them.

**Cause.** A removed replica lingers for five timeouts, in case its vote is needed, and hears no leader. `/readyz` wanted a leader for every replica.

**Fix.** It skips a replica that the node knows to be removed.

**Cost.** None.

**Tests.** TestANodeStaysReadyWhileAReplicaLeavesIt.

**Checked** by a model that did not write the fix: the test fails with the fix taken out. A node that gained sixteen replicas stayed ready on quick links. With a round trip of 50 ms every node was briefly not ready while leaders were handed over, and the gaining node no more often than the others.
