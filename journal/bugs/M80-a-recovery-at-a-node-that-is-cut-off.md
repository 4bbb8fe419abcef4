# M80. `recover` accepts loss at a node that is cut off from all that know better

Open. The operator has then not made sure that the missing nodes are stopped, as [the manual](../../docs/operations.md#a-lost-majority) asks.

**How it showed.** Noted as a limit by the author of the fixes of [M60](M60-a-recovery-at-a-node-with-an-old-map.md), [M63](M63-nodes-at-new-addresses-were-taken-for-down.md) and [M64](M64-a-recovery-while-new-connections-failed.md), and shown by two tests.
In one, the groups serve on nodes that were added while this one was down, and neither side can call the other. In the other, every node has moved, and `--join` has no present address.
`status` says that the others are down. `recover --accept-data-loss` starts the groups again from this node's replicas, and the writes that those lack are lost.

**Cause.** No node that answers has any of the signs of [M76](M76-signs-that-a-missing-node-runs.md). That can also be so by chance, since a node calls only some addresses in a round. It asks 16 for news, drawn from the map and `--join` together, so old addresses in `--join` make chance count below 18 nodes too. One that has moved asks only 4 for news, and 64 of `--join` where the others are ([M91](M91-moved-nodes-met-slowly.md)). And nobody calls a node that was removed, unless it is in `--join`.

**Why it cannot be mended.** If no message arrives, the node sees just what it would see had the others lost their machines, and the command exists for that case. A longer wait would make the chance in a large cluster smaller, but not end it.

**What to do.** Before accepting loss, make sure by other means that the missing nodes are stopped, and that `status` lists every node that you have added.

**Tests.** TestNoLossIsAcceptedAtANodeThatIsCutOffWithAnOldMap and TestNoLossIsAcceptedIfAllNodesHaveMovedAndJoinIsOld are expected to fail. The large cluster and the removed node have no test.

**Tested** by a model that did not write the fix: by reading, the argument holds where no message arrives. But real processes also lost writes in two cases that it does not cover, and that have since been mended: at a node that a controller was calling ([M90](M90-a-controllers-calls-were-no-sign.md)), and with ten nodes that had moved and had a present address in `--join` ([M91](M91-moved-nodes-met-slowly.md)). Its own two cases were not run.

**Ended:** as a bug. The operator names the nodes that are gone, and a failed look-up refuses the step. Behind a true partition it is [a limit](../../docs/fault-model.md#limits); see [journal 83](../83-salvage.md).

Now a stated limit, with a test of what does hold: see [generations](../82-generations.md) and [the salvage](../83-salvage.md).
