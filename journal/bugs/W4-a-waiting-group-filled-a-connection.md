# W4. Writes for a group that waited filled a tagged connection, and held up all other groups

**Expected to fail:** TestGroupsThatWaitNeverHoldUpAnother.

**Also known as** K29.

**How it showed.** A gateway resumed thousands of writes for a group that waited for a node. They filled the node's budget for the connection, and a write for a sound group waited behind them. It took some 70,000 holds, or 4,000 values of 16 KiB, from any tagged client.

**Cause.** All groups share a connection's 64 MiB, and the node read no more once that was full. No node could refuse a write without `FAILFAST`, and a group that serves nothing sends no marks. So the window stayed open.

**Fix.** The node goes on reading a tagged connection that is full of commands for groups that wait. A group waits if it has no leader, or has answered none of them for an election timeout.
Further writes and questions for such a group get `NOTREADY`, which is true of that attempt. The other groups get 4 MiB besides. Nothing is refused before the connection is full, or for a group that is only slow.

One command is refused sooner. An `EXEC` needs the answers to its `WATCH`es, and its connection is not read until they come. On a tagged connection it now gets `NOTREADY` if their group waits.
A client that awaits the reply to `WATCH`, as it must to read the keys, never meets this.

If so many groups begin to wait, one after another, that the connection holds 128 MiB, it used to be read no more. Now the other groups go on with 16 KiB, so that all of them together can add little.
A larger write or question gets `NOTREADY` then, even for a group that serves. Reading stops at 192 MiB, which takes `FAILFAST` writes, or some hundreds of waiting groups.

At the node's hard limit on memory, a connection that held over 16 KiB was not read either. Now what it held for waiting groups when the room ran out is left out of those 16 KiB.
So the other groups go on with small commands, and further ones for the waiting groups get `NOTREADY`. That raises the bound for such a connection from 41 to 57 KiB, and each of its commands then takes a pass over all groups.

The Go client does not take that answer for a failure of the node, since moving all that the node holds would fill the next connection too. It keeps the request, and tries four in each election timeout.

The client also notes which nodes say that they know of no leader. It lets such a node hold four requests, whose answers tell whether it is cut off or has found a leader. The other resumed writes, `Cancel` and `Fate` wait in the client, until a leader is named or a request succeeds. What was sent before the client heard that there is no leader stays at the node.

**Cost.** After an election those requests go out at the news of the leader, where they used to wait at a follower. A write without `FAILFAST` can now get `NOTREADY` from a running node.
If a group serves again under the same leader, a write that was turned away can wait for two more election timeouts. Speed was not measured.

At the hard limit, a further group could take those 16 KiB and then wait too, and the connection was not read for as long as it did. A command that has been begun cannot be given back, and to give each group its own 16 KiB would let 30,000 connections to 64 groups hold 29 GiB.
So such a connection is now read on, and its commands get `NOTREADY` at once, which sends them to another node (`lostSmallRoom`). TestAConnectionWhoseSmallRoomIsHeldByWaitingGroupsIsStillAnswered hangs without that. The marked test keeps that case, since it demands that the write be executed.

**What is left.** The other groups can be held up for one election timeout, if the waiting group has a leader. TestGroupsThatWaitNeverHoldUpAnother shows that, and is expected to fail.
The commands come in one stream, so the node must keep, refuse or not read the next one for that group. To keep all has no bound. Until that timeout has passed, the group looks like one that is only slow, so to refuse sooner would refuse every large pipeline.

**Tests.** TestAGroupThatWaitsHoldsUpNoOtherAtTheHardLimit, TestGroupsThatBeginToWaitAtTheHardLimitShareOneSmallRoom, TestGroupsThatHoldTwiceAConnectionsRoomHoldUpNoOther, TestWritesForAWaitingGroupHoldUpNoOtherGroup, TestCommandsForAWaitingGroupLeaveRoomForOthers, TestAGroupWithoutALeaderWaitsAtOnce, TestAnExecWhoseWatchWaitsHoldsUpNoOtherGroup, TestAnExecWaitsForItsWatchIfTheGroupIsOnlySlowOrTheConnectionOrdinary, TestAFullTaggedConnectionIsOnlySlowedWhileItsGroupServes, TestWritesThatANodeTurnsAwayWaitInTheClient, TestACrowdedNodeKeepsWhatItHoldsAndIsSentLittleMore, TestTheClientKeepsResumedWritesForAWaitingGroupToItself, TestResumedWritesStayInTheClientWhileNoLeaderIsKnown, TestANodeThatKnowsOfNoLeaderDoesNotKeepResumedWritesFromOneThatDoes, TestACommitShowsThatANodeKnowsOfALeader.

**Checked** by a model that did not write the fix: the given test is unchanged, and a test in `api` hangs without the node's half. In the random rounds of A1, no write that got `NOTREADY` took effect.
The case of `EXEC` was mended then, and the three that are left got their test. The client's handling of that answer was only read, and its tests repeated under the race detector.

**Checked** by a model that did not write the fix, for the Go client's half: TestResumedWritesStayInTheClientWhileNoLeaderIsKnown fails without it. Reading found no way for a held request to be forgotten.

**Checked** by a model that did not write the refusal of `EXEC`: one of its tests fails if it never refuses, and the other if it always does. Of 3,900 watched transactions on a tagged connection whose group served, none was refused.
Of 1,035 whose group kept stalling, 16 were. None ran after its watched key had changed, and no refused one took effect.

The case of 128 MiB and the first at the hard limit were mended later. Their tests hang without the fixes. Each has left TestGroupsThatWaitNeverHoldUpAnother for a test that must pass, and that test has gained the case of a further group.
A model that did not write the fix for 128 MiB read it, and repeated its test under the race detector. No other model has checked the fix at the hard limit. Neither was tried on real nodes.

**Tested** by a model that did not write the fix: on real nodes, 128 waiting groups filled a connection to 129 MiB; in another run, other clients held the node at 708 to 767 MiB. Small writes for a group that served were not held up. No write that got `NOTREADY` took effect, and the others did so once. TestGroupsThatWaitNeverHoldUpAnother is as strict as before: its two old cases, run unchanged, no longer show the bug, and the tests that replace them also check the replies.
