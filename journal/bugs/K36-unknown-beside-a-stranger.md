# K36. A node whose only way is through a stranger says `unknown`

**Expected to fail:** TestNoUnknownAtANodeWhoseOnlyWayIsThroughAStranger.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** In a cluster of over about 30 nodes, a node has a link only with one that shares no group with it. It says `unknown`, though it is not cut off. See [journal 177](../177-two-waits-and-a-search.md).

**Cause.** A node dials only about 25 strangers before its answer is due, so that searches cannot swamp a large cluster.

**Not mended,** and nothing further was tried.

**The test** has 64 simulated nodes.
