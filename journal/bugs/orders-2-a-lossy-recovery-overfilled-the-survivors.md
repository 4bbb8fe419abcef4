# orders-2. A lossy recovery overfilled the survivors

**Who found it.** A model that tested the operator's orders.

**How it showed.** Two of seven nodes that were 79% full were lost. After `recover --accept-data-loss`, three nodes were over their limit, and the groups that had never lost their majority refused new holds.

**Cause.** A move waits for room before it adds a learner. A recovery writes its replicas directly, and never asked.

**Fix.** A recovery gives a group only to nodes that hold it already, or have room for it besides the other groups of the same run. Otherwise the group starts with fewer voters, but [two at least](fences-6-a-recovery-left-one-voter.md), and grows once the lost nodes are replaced or drained.
Refusing in the plan would keep the group down, although its data is there.

**Cost.** Such a group has fewer copies meanwhile. When an unfinished recovery is run again, the replicas have retired to files, and their size is taken to be the average.

**Test.** TestARecoveryGivesNoNodeMoreThanItHasRoomFor fails without the fix.
