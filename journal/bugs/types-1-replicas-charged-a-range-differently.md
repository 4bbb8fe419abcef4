# types-1. Replicas charged a range differently, and lost or doubled writes

Also review-1 and types-8.

**Found by** a model that tested the data types, and widened by one that reviewed the design. After a restart, a replica skipped 2% of the `SET`s that were pipelined between `SSCAN`s. After a restart of all nodes, they were absent everywhere.
With no fault, `INCR`s counted twice, or all replicas of a group stopped.

**The cause.** A range was charged for the rows that it had fetched, which depends on the leaves of a tree. The charge decides where a sequence ends.

**The fix.** It is charged for the members that it yields, from level 12. [Journal 419](../419-one-log-gives-one-state.md) has the rules for older entries, the digest that now notices such a bug, and the cost.

**Tests.** TestOneLogGivesOneState, TestPipelinesThatScanLoseNothingAtARestart, and the simulator's planted bug "a range is charged for its batch".
For what b01ab46a has left: TestAFolderOfLevel11KeepsTheSalesOfPipelinesThatScan, TestAGroupThatAnAmbiguousEntryHasStoppedServesAgain and TestAClusterOfLevel11WhoseReplicasDifferUpgradesWithoutALoss.
