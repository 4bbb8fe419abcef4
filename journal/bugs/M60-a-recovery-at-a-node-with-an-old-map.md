# M60. `recover` at a node with an old map wiped out groups that served

**How it showed.** Found by a testing model, on real processes. One node was down while three others were added, and groups moved to them. The other two old nodes were then lost, and the placement group with them.
The operator brought the first node back, and ran `recover --accept-data-loss` there. All eight groups started again from its old replicas, though six served. 151 sold seats were free again, and the new nodes stopped as removed.

**Cause.** Without a controller, a node only pulled maps, and only from nodes that it knew. The new nodes called it and said that their maps were newer, and it ignored that.

**Fix.** When one member asks another for news, whichever has the older map gets the newer, as in a survey. The map is fetched from the caller by its ID, and is taken only if it has this cluster's name and a higher version.
A restored cluster has another name, and versions keep rising through a recovery, so an earlier history's map does not replace a later one.
A node with no controller in touch asks up to 16 peers in each round, and no longer one, and it waits for none of them.
A recovery that accepts loss lets two such rounds pass before its last survey. It surveys again if the list of nodes changed meanwhile, and so does `status`, now also for a new address.

**Cost.** Such a recovery takes at least 3 s, and 15 s with a thousand nodes. There are up to 16 calls at each start, and in each round of 1.5 s or more while the placement group is down. No format has changed.

**What is left.** `status`, and a plan without `--yes`, can show the old map for a round after the node has returned. A node that is cut off from all that know better still learns nothing, and nor does one that was removed, if nobody has it in `--join`.
Above 17 nodes the peers are drawn at random, so a few nodes among very many can miss it. The manual therefore says to check that `status` lists every node.

**Tests.** TestARecoveryAtANodeWithAnOldMapSparesTheGroupsThatServe fails without the fix. TestAStrangersMapIsNotFetched passes either way.
The testing model's case kept all 151 seats twice, once with `recover` begun just after the node's start. Large clusters and TLS were not run.

**Tested** by a model that did not write the fix: on real processes, the first case kept all 151 seats, also with TLS and `recover` begun at the node's start; with 23 nodes and TLS it kept all 200. A node with a map from before a recovery stopped as removed, and one from before a restore changed nothing.
**The loss remained**, 3 times of 3, if the new nodes could call the returning node but a firewall kept it from calling them: it hears of the newer map, cannot fetch it, and recovers all the same.
That is mended in [M76](M76-signs-that-a-missing-node-runs.md). The loss at a node that hears nothing is open, as [M80](M80-a-recovery-at-a-node-that-is-cut-off.md).
