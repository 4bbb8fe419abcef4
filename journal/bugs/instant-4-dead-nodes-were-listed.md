# instant-4. `CLUSTER SLOTS` listed dead nodes, and node-redis reached no group

**Found by** a model that tested the fixes to backups and carts. No release had it.

**How it showed.** Two of five nodes were killed, so some groups of three lost their majority. A new node-redis cluster client then hung, also for the healthy groups.

**Cause.** [packages-1's fix](packages-1-cluster-clients-stay-with-a-cut-off-node.md) listed a silent voter for each such group, and that library connects to all that are listed.

**Fix.** A node does that only if it hears no leader of any group. **Cost:** one that is partly cut off lists itself again.

**Test.** TestANodeThatServesSomeGroupsListsNoDeadNode.
