# doors-1. Naming the cluster locked the operator out of full nodes

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** With VERDICT_CLUSTER set, `status`, `config` and `backup` failed at nodes that had no place for a client.

**Cause.** The check of the name sends TOPOLOGY, which a full node refused.

**Fix.** Such a connection names itself `verdict-tool`, and a full node answers its TOPOLOGY. Libraries are still refused, so that they move on.

**Cost.** A full node of the earlier release still refuses. Leave out the cluster's name there.

**Tests.** TestAToolLearnsTheClusterOfAFullNode.
