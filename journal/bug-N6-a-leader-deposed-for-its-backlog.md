# N6. A leader is deposed for the backlog in its own lanes

This bug is open.

**How it showed.** In the simulator, a group was sent 60 kB of writes a second for ten seconds, over lanes that carry 50. Nothing failed, yet leaders kept changing.
With a retention period of 10 s, writes then got `EXPIRED` at a node that was not cut off. After a burst of 150 kB at one node or at each, verdicts came 2 to 25 s after the election.
The audit's `narrow-burst` saw leaders fall on real processes too, and verdicts up to 23 s after the election. No other answer was wrong.

**Cause.** A ping on the data lane waits behind the appends. Followers compare its delay with that of their idle links to each other, and so suspect whichever node leads.
The waiting writes must then cross the lanes again, to the successor and from it, which fills its lanes in turn. The group commits a little all the while, so [the ID floor](bug-P3-writes-expired-in-an-outage.md) moves on.

**What was tried.** With suspicion turned off, the steady load was all committed in about 13 s under one leader, in 18 runs of 18. So `suspect-after` may be set to the election timeout on such links, at the price of slower failovers.
No fix was tried. The same measure is what replaces a leader whose link alone is narrow, and the two cases would have to be told apart first.
That would not be all: after any election, a write that is sent again cannot commit sooner than its lanes carry it.

**Tests.** TestALeaderIsNotDeposedForTheBacklogInItsLanes, TestNoWriteExpiresBehindNarrowLanes and TestVerdictsArePromptThoughLanesAreFull are expected to fail. TestABacklogInNarrowLanesEndsUnderOneLeader passes.
