# M1. At the memory limit no node could join, and no replica could move

**How it showed.** The manual's way out of the memory limit is to add nodes and rebalance. Once the placement leader's node was at the limit, a new node was never admitted, and `rebalance` waited for ever. No message mentioned memory.

**Cause.** The leader stamped the placement group's entries as full too, so the map and the ledger got `OOM`. The server took every result but `OK` for a conflict, and tried again without a word.

**Fix.** The placement group's entries are never stamped as full. Only a failed condition counts as a conflict; any other refusal is an error.

**Cost.** A node may pass its limit by the map, the ledger and an hour's membership changes.

**Tests.** TestAClusterAtItsMemoryLimitStillTakesOrders.

**Checked** by a model that did not write the fix: the test fails with the fix taken out. Reading the code found nothing more.
