# A51. A `FAILFAST` write is not refused by a node that cannot bound the floor

Open.

**How it showed.** Five nodes were killed and three started, so that the group waited. A `FAILFAST` write with a new ID got no answer, and one with the Go client's `Once` ended as `Unknown` at its timeout, though no node had a leader to send it to.
Once any outage has lasted ten seconds, the same happens to an ID that is over a second old. No answer was wrong.

**Who found it.** A testing model, on real processes.

**Cause.** An ID below the floor must never get `not-applied`, since it may have committed long ago. So a node refuses a write by itself only if it can bound the floor.
That takes group time, which only a leader gives, and a bound on the retention period, which lasts [ten seconds](../53-settings-belong-to-the-cluster.md). Without them the write waits for a leader, or gets `unknown` once the node is cut off.

**What was tried.** Each of these gave the prompt refusal in the simulator, and also a wrong answer.

| Change | What went wrong |
|---|---|
| Without group time, judge the ID by the node's own clock. | A node that starts cut off with a slow clock said `not-applied` of an ID that had committed and expired (TestANodeThatStartsCutOffWithASlowClockDoesNotSayNotAppliedOfAnExpiredID). |
| Keep the last known retention period while no leader is heard. | A node that had missed a shorter period said `not-applied` of an ID below the floor (TestANodeThatMissedAShorterRetentionDoesNotSayNotApplied). |

In both cases the node's clock, disk and messages are those of a node whose whole group has stopped, so no rule of one node can tell them apart.
To rest on the caller's word alone would widen [E3](E3-a-caller-that-vouches-wrongly.md) to expired IDs, and give up a guarantee for a quicker refusal.

**Not tried.** Nodes that reach each other might prove that the floor has not moved. But a group that waits after a power cut does so because its members cannot rule out a history that they have not seen.

**Tried in the Go client, and left out.** It refused a first attempt with `Once` itself, if the chosen node's latest word was that it has no leader. That is true, since the write is never sent.
In the first case, on real processes, 198 of 200 writes then ended as `NotApplied`, where all had been `Unknown`. The rest went out before the client had that word. If the node also had to hold a request, it was 197.
All 200 committed once the cluster was whole (two runs each). But both forms fail TestWritesWithOnceGoToTheFollowerThatKnowsOfNoLeader and TestWritesWithOnceDoNotTrustAFollowerForWhatItServedBeforeTheOutage.
The client cannot tell a node that cannot refuse from one that can, and the rules of G25, G27, G33 and G40 rest on a node's refusal: it is what turns the client from a node that is cut off.
By reading, that word can also be old, so writes could be refused that a healthy group would take. To refuse only once such a node has answered nothing for a while might avoid both. That was not built, and would not help other clients.

**Tests.** TestAFailFastWriteIsRefusedAtANodeThatHasHadNoLeaderSinceItStarted and TestAFailFastWriteWithAnOlderIDIsRefusedInALongOutage are expected to fail.

**Tested** by a model that did not write this entry: both cases showed on real processes, and no answer was wrong. Both changes in the table were written again, and each gave the prompt refusal and failed the test that is named. The argument holds for one node alone. It does not cover a majority of nodes that reach each other, as in the first case: their clocks might bound group time whatever history they have missed, though not if most clocks are wrong or after a lossy recovery. That was not tried.

**Ended:** a refusal needs no bound on the floor; see [entry 81](../81-say-only-what-is-known-of-an-id.md).
