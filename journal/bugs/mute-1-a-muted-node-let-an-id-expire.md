# mute-1. A node that could not send let an ID expire

**Found by** a fresh seed of the simulator, 7700073 with the script `pools`. It has not been shown on real processes.

**How it showed.** After a spell of slow links, a node could hear but not send for 2.4 s. It held a write for 2.25 s without saying `unknown`. The retention period was 2 s, so it then said `EXPIRED`. Another node had committed that ID.

**Cause.** Since [history-6](history-6-a-burst-on-narrow-links.md), slow links stretch a node's waits by up to 5 s, whatever the retention period. A group holds its floor for a write that waits, but only if it hears of it.

**Fix.** A stretched wait is at most a quarter of the retention period. There can be two in a row: a replica believes in its leader for one, and the origin then searches for another.

**What failed.** We first let only a write whose ID was about to expire go without the origin's stretch. That passed the seed, and cost other writes nothing.
But it failed a story with full queues, since the node's own replica, whose wait was stretched too, went on telling the origin that the group was alive.

**Cost.** With a retention period of under 20 s, a congested cluster replaces leaders and says `unknown` sooner, though never sooner than d0d74786. The default is five minutes.

**Tests.** TestAMutedNodeAnswersBeforeItsIDExpires plays the seed. TestFullQueuesKeepNoWriteWaitingUntilItsIDExpires cuts off one follower, or two. Both tests fail without the fix. Seed 4042813 had the same failure, and passes with it.
