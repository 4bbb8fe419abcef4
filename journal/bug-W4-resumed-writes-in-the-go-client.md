# W4. The Go client filled a connection with resumed writes for a group that had no leader

**How it showed.** A gateway resumed thousands of writes for a group that waited for a node. They filled the node's budget for the connection, and a write for a sound group waited behind them. This is the client's half of the bug.

**Cause.** No node may refuse a write without `FAILFAST`, and a group that serves nothing sends no marks. So the window stayed open.

**Fix.** The client notes which nodes say that they know of no leader. It lets such a node hold four requests, whose answers tell whether it is cut off or has found a leader. The other resumed writes, `Cancel` and `Fate` wait in the client, until a leader is named or a request succeeds. What was sent before the client heard that there is no leader stays at the node.

**Cost.** After an election those requests go out at the news of the leader, where they used to wait at a follower. Not measured.

**Tests.** TestTheClientKeepsResumedWritesForAWaitingGroupToItself, TestResumedWritesStayInTheClientWhileNoLeaderIsKnown, TestANodeThatKnowsOfNoLeaderDoesNotKeepResumedWritesFromOneThatDoes, TestACommitShowsThatANodeKnowsOfALeader.
