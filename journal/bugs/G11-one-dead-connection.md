# G11. Writes stayed on a dead connection for up to 4 s, while the node answered on another

**How it showed.** With `Connections` above one, a connection died silently, as when a NAT forgets it. Under a `Timeout` of 3 s its writes ended as `Unknown`, though every node was in reach.

**Cause.** Health is judged for each node, and the node was not silent. A connection was given up only after a whole silent period of 2 s.

**Fix.** A connection that owes replies and has been quiet for half an election timeout is pinged. It is closed if the node is heard on another a timeout later, and its requests then move. A part of a reply, the progress of an upload and a running callback all count as life. An upload gets 1 µs more for each byte. If all connections to a node die, the node is silent, and the client goes round it as before.

**Cost.** A connection that an overloaded node leaves unread for one and a half timeouts, while it answers on another, is closed too. Its writes are then asked about. Not measured.

**Tests.** TestWritesLeaveOneDeadConnectionOfSeveral, TestAConnectionThatIsBusyWithALargeValueIsNotClosed.

**Checked** by a model that did not write the fix: its test fails without it. The client's tests passed 30 times on loaded cores, half of them with `-race -short`.
