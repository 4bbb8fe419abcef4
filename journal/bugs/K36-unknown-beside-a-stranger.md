# K36. A node whose only way is through a stranger says `unknown`

**Expected to fail:** TestNoUnknownAtANodeWhoseOnlyWayIsThroughAStranger.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** In a cluster of over about 30 nodes, a node has a link only with one that shares no group with it. It says `unknown`, though it is not cut off. See [journal 177](../177-two-waits-and-a-search.md).

**Cause.** A node dials only about 25 strangers before its answer is due, so that searches cannot swamp a large cluster.

**Not mended.** Until a node has dialled a stranger, it hears the same whether or not that one is its way. So a search that is never wrong dials every node before each `unknown`, and only its pace can be chosen.

| Pace | Result |
|---|---|
| The present one, but `unknown` waits until every node has had a turn (built, and not kept) | With 64 simulated nodes, the write committed after 705 ms, and a node that was really cut off said `unknown` after 917 ms. |
| The same, with 320 nodes (computed) | The budget allows 64 dials, and then ten a second. Every cut-off node would keep its writes silent for 26 s. |
| A node that has heard no neighbour for a timeout spends its whole budget at once (built, and not kept) | With 64 simulated nodes, the write committed after 262 ms. But a cut of only 400 ms made a node dial 63 others, against 23. The budget is 64 dials, so that passes the test, and still fails with 320 nodes. |
| All within two timeouts (argued) | After an outage of the network, that is the 100,000 handshakes of [journal 97](../97-a-budget-for-searching.md). |

The first doubles the wait in every real cut, and helps no cluster of the size at which this matters. A needless `unknown` is still true, and another node settles that ID.

**The test** has 64 simulated nodes.
