# surge-6. Thousands of clients that have not connected dial as a surge begins

**Expected to fail:** TestACrowdThatHasNotConnectedIsServedInASurge.

**Found by** the model of [501](../501-a-crowd-waits-its-turn.md), and not tried on real processes. 2,000 clients have a connection only to one hot group's leader, on nodes that share a core. About half of the capacity is served for the first seconds.

**The cause.** The surge's first silence looks like a frozen leader, so each client dials a follower. The nodes bound the share of those dials, but must still greet them all.

**Tried.** The budget for searches and the bound on accepting took the model from 0% to 51%. Calling only one node silent at a time made that 52%. A wait before the first suspicion would slow each failover among many nodes, and was not built.
