# demand-1. A reader could make a node refuse other clients

**Found by** a model that read the code. It was never released.

**The cause.** A node believed `CLIENT SETINFO DEMAND` and `BACKLOG` from any user. One connection of a `reader` could [prove an overload](../302-the-node-proves-an-overload.md), so that all Go clients refused whatever had to queue.
Eight or more could make the node [a bottleneck](../312-a-hot-group-leaves-a-narrow-link.md), which moves its hot group.

**The fix.** Both need the role `writer`, and are otherwise ignored. A writer can overload a node in earnest anyway.

**The cost.** A client that logs in as a reader proves an overload by its own judge, which takes three times as long. A link that only readers fill moves no leader.

**Test.** TestAReaderCanNeitherClaimAnOverloadNorMoveALeader.
