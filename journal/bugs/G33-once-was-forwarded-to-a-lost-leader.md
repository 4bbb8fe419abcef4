# G33. Writes with `Once` were sent to nodes that forwarded them to a lost leader

**What is left is a stated limit**, and no longer a known issue. Its marked test is now TestAWriteWithOnceThatReachedALostLeaderWaitsForAMajorityOrItsTimeout, which passes: see [journal 101b](../101b-five-limits.md).

**How it showed.** Among 20 nodes, a group's leader and two more of its five replicas were frozen. A second later, a Go client began to start a write with `Once` every 5 ms.
About 300 of them were silent for their whole `Timeout` of 4 s, and ended as `Unknown`. No answer was wrong, but the guide says that `Once` does not wait for a group that serves nothing.

**Who found it.** A testing model, on real processes, while testing [G25](G25-once-waited-for-the-timeout.md)'s fix.

**Cause.** Once the replicas had failed, the client turned to three nodes without a replica, one after another. Each forwarded writes to the old leader until it had found that it was cut off.
Only a majority can decide a write that has been forwarded. With that case mended, 60 to 80 writes still waited in four of six runs: they had gone to a follower that still named the old leader, though the other follower knew of none.

**Fix.** The first attempt of a write with `Once` goes to a replica that will refuse it, in place of such a node. That replica may be the one that is cut off.
So the other node is still given one request at a time, and all of them once it has committed a write or served a read.

**What still waits.** A write that may have reached the old leader: those sent before the client noticed its silence, and the one request that another node is given. The guide and `Options.Patient` now say so.
A node that was the last to serve the client was trusted until it failed, so more could wait there. That is [G40](G40-once-trusted-an-old-read.md).

**Why that stays open.** No true verdict exists until a majority is back. In G40's eight runs with its fix, 54 to 87 writes waited, and nearly all of them took effect when the frozen nodes woke.
The client could say `Unknown` before the `Timeout`, but would then give up verdicts that a short outage still allows. A caller who wants that sets a shorter `Timeout`, or a deadline.
TestAWriteWithOnceThatReachedALostLeaderEndsPromptly shows the wait, and is expected to fail.

**Cost.** If the client and a replica are cut off from a leader that works, writes with `Once` are `NotApplied` until another node has served one request. Some would have committed.

**Tests.** TestWritesWithOnceGoToAReplicaWhileAFallbackHasServedNothing and TestWritesWithOnceGoToTheFollowerThatKnowsOfNoLeader fail without the fix. TestWritesWithOnceFindAFallbackThatServes guards the way back.
The first case was run again: 309 of about 1,400 writes were `Unknown` without the fix, and 4 or 5 with it, in three runs. Among 8 nodes, 6 and 18 were, and among five, 5. The cost was not measured on real processes, nor was `SpreadReads` tried.

**Tested** by a model that did not write the fix: the first case left 4 or 5 of about 1,400 writes `Unknown`, in three runs among 20 and 8 real nodes. With the client cut off from a working leader, and one follower cut off from its peers, 1 of about 3,000 was `NotApplied`. When the client could reach only two cut-off replicas and nodes without one, 176 of about 3,000 were, 164 of them in the first second. In six such runs and failovers, two with `SpreadReads` set but no reads under way, the counter agreed with every answer.
