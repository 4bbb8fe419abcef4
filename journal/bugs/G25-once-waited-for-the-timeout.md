# G25. While a group had no leader, writes with `Once` were silent until their `Timeout`

**How it showed.** Three of five nodes were killed. Of 1,000 writes with `Once`, started a millisecond apart, 839 heard nothing for their whole `Timeout` of 4 s, though the client had never sent them. The guide says that `Once` does not wait for a group that serves nothing.

**Cause.** If every node has failed, such a write is still sent, to get its refusal. But the client looked at one node only, and if that one was dead it blocked the write. So it did with a write whose attempt could not be sent. Only one blocked request is tried in 25 ms.

**Fix.** The write goes to any node that is not silent. If it is blocked all the same, it ends as `NotApplied` after one and a half election timeouts, like a write that waits for room (G13). With `Patient` it goes on waiting. In two more runs, all 2,000 such writes of each had their verdicts within half a second.

A write without `Once` is still tried until its `Timeout` while there is no leader: all 1,000 ended as `NotApplied` after 4 s. `Options.Patient` and the guide say so, and the promise of two timeouts counts from a new leader.

**Cost.** If the client reaches no node for 300 ms, its writes with `Once` end, where some would have committed later.

**Tests.** TestAWriteWithOnceAsksANodeThatAnswersThoughAllHaveFailed, TestByDefaultAWriteWithOnceThatNoNodeCanBeSentEndsWithinTwoTimeouts.

**Checked** by a model that did not write the fix: its tests fail without it. The random model never ended a blocked write, so TestWritesThatEndWhileBlockedGetNoWrongAnswer now does so about 1,000 times, and none of them was or could be applied. Three of five real nodes, and then all five, were killed under writes with `Once`. After their return, none of the 2,600 writes that were `NotApplied` had taken effect. The fix also sent resumed writes with `Once` to a node without a leader (G27).

**Tested** by a model that did not write the fix: with five real nodes and three killed, all 1,385 writes with `Once` were `NotApplied` within a second. Something is left if there are nodes without a replica. Among 20 nodes, with three replicas frozen, about 300 writes of the client's first two or three seconds were silent until their `Timeout`, and `Unknown`, in three runs of three; among five nodes, four were. By reading, the client turns to three such nodes in turn, and each forwards to the old leader until it has found that it is cut off. No answer was wrong. That is [G33](G33-once-was-forwarded-to-a-lost-leader.md).
