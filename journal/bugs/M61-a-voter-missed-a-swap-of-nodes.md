# M61. A connected majority stayed down, since one voter had missed a swap of nodes

**How it showed.** Found by a testing model, on real processes. A voter was cut off while another was swapped for a new node. The third was killed, and the first came back. For 26 to 29 s every write at the new node got `unknown`.

**Cause.** A node sends nothing to one that its map lacks, so the voter could not vote. Nobody gave it the map, as in [M60](M60-a-recovery-at-a-node-with-an-old-map.md), until the log of outages happened to survey it.

**Fix.** M60's rule brings the map within a round. That is too slow for an election. So in each election timeout a node also asks for news from the neighbours that are silent, and have never answered its pings since it started.
A neighbour that has answered once knows it.

**Cost.** A node that has started while a neighbour is down calls that address five times a second at most, and four such neighbours at a time, until it answers or is no neighbour any more.

**Tests.** TestAVoterThatMissedASwapOfNodesGetsTheMap and TestANodeKeepsCallingANeighbourThatHasNeverAnsweredIt fail without the fix.
The testing model's cases were run once each: three replicas cut off and frozen, five cut off, and two with crashes only. The first commit came within 0.2 s, and no write got `unknown`.

**Tested** by a model that did not write the fix: four of the first cases were run again on real processes, once each. The first commit came within 0.2 s, and no write got `unknown`. They were not run with TLS or in a large cluster.
