# N8. Leaders gave up for ever on an append that was only slow

**How it showed.** A model that did not write the change found it in the simulator, while trying to break [N6](N6-a-leader-deposed-for-its-backlog.md)'s fix.
A leader died with 800 kB of writes waiting behind lanes of 50 kB/s. Two minutes and 56 terms later the group still committed nothing, though no new writes came.

**Cause.** A leader steps down if nothing commits for two grace periods and ten timeouts, which is 12 s by default. It did so even while its append was still in its own lane.
Each new term put another copy behind the first, and a follower ignores the appends of earlier terms. So the lane never caught up.

**Fix.** When that time is up, the leader first waits until all that is then in its lanes to the voters has left, and for ten timeouts more.
What enters a lane later counts only if that voter's log has come further meanwhile. So other groups' traffic cannot keep a stuck leader in office.

**Cost.** A leader that is really stuck, and has a backlog in a lane, steps down later: by the time that this backlog needs, and ten timeouts. No format changed, and no rule of elections that the proof covers.

**Tests.** TestALeaderWaitsForAnAppendThatIsStillInItsLanes and TestASuccessorWaitsForAnAppendThatIsStillInItsLane fail without the fix.
TestALeaderWhoseAppendsAreLostGivesUpThoughItsLanesAreBusy shows that the wait ends. It was not run on real processes. A queue in a relay or in the network cannot be seen, and is not waited for.

**Tested** by a model that did not write the fix: on real processes, one write of 800 kB had to cross lanes of 0.4 Mbit/s, which takes 17 s. Before the fix a leader gave up its stuck log, and the write had no answer in 70 s; with it no leader gave up, in three runs.
But leaders were still [suspected and replaced](N6-a-leader-deposed-for-its-backlog.md), so the answer took 51 s, 54 s, and once over 70 s.
