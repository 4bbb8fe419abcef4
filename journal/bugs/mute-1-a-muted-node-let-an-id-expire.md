# mute-1. A node that could not send let an ID expire

**Expected to fail:** TestAMutedNodeAnswersBeforeItsIDExpires.

**Found by** a fresh seed of the simulator, 7700073 with the script `pools`. It has not been shown on real processes.

**How it showed.** After a spell of slow links, a node could hear but not send for 2.4 s. It held a write for 2.25 s without saying `unknown`. The retention period was 2 s, so it then said `EXPIRED`. Another node had committed that ID.

**Cause, guessed.** Since [history-6](history-6-a-burst-on-narrow-links.md), slow links stretch a node's waits by up to 5 s, whatever the retention period. Bounding the stretch by that period is untried.
