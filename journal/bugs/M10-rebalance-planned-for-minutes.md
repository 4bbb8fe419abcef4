# M10. `rebalance` planned for minutes in a large cluster with a small zone

**How it showed.** With 320 nodes, 1,024 groups and one zone of 20 nodes, the plan took five minutes on a busy machine. An order has 30 s.

**Cause.** For each swap, the planner tried every group for every pair of nodes, also for the pairs that the zones rule out.

**Fix.** Whether a replica may go to a node depends only on that node's zone. So once no replica of a source may go to a zone, its other nodes are skipped. The plan is the same, and takes 3 s.

**Cost.** None.

**Tests.** TestALargeRebalanceIsPlannedInTime.

**Checked** by a model that did not write the fix: the test fails with the fix taken out. For 1,500 random clusters with zones, the plans were the same as before the fix.
