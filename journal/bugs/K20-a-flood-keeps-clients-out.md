# K20. A flood of connections keeps new clients out

**Expected to fail:** TestAFloodLeavesAClientTimeToLogIn.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** [The page on security](../../docs/security.md#not-covered) says so. It adds that handshakes on the peer port have no rate limit, and that any user can fill the memory for connections.

**Cause.** Connections that have not logged in share a fixed number of places, and the oldest makes room, whoever it is.

**Not mended.** [guards-11](guards-11-strangers-crashed-a-small-node.md) bounded their memory, and paced the accepting of connections.

**The test** shows only that rule, in the limiter, without that pacing or real sockets. [A42](A42-a-large-write-waits-for-room.md)'s test shows what full memory does. **No test shows the peer port's handshakes.**
