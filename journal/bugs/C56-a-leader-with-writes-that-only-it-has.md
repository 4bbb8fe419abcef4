# C56. A hold is late by a whole outage if the new leader has writes that nobody else has

Mended where only that leader's process restarts. The rest is open.

**How it showed.** Of 31,000 fresh seeds of the simulator, seed 5004019 failed. After a run of power cuts, a hold was still there 2.2 s after its deadline, where 2 s are allowed. All clocks were right.
The checker reports that as a `DEL` whose result does not follow, since it takes the key for gone. The hold had not been seen to expire.

**Who found it.** A developer, in that run. It was not tried on real processes.

**Cause.** Every voter reported the outage rightly, but the new leader added none of its 2.7 s. That is rule 9 of the stopwatch, and a cost of [L1](L1-clocks-that-jump-in-an-outage.md)'s fix.
The leader had restarted with two entries that no other voter had. Standings that a partition had held up for 2.6 s then told it that a trusted majority lacked them, so it stood aside.
But their senders had restarted meanwhile. With all in doubt the newest log must win, so it was elected, and took its writes for ones that might follow a pause.
No late message is needed if the others stay up, and hear only the restarted leader.

**Fix,** if its machine has stayed up. The leader now adds up to its own report, if that rests on no wall clock and goes on from the leader that stamped its last entry. Such a report lacks any pause that the entry lacks.
Rule 11 already relies on that in a cold election. The other limits apply as before. The report of a replica that has heard a later leader may have the pause, so that replica still adds nothing.

**Cost.** None is known. No format changes. The mark `stopwatch.outage-not-counted` is now `stopwatch.undated-writes`.

**What was tried** for the rest. The leader forgot what the standings had shown, once every rival was in doubt. The story of the seed then passed.
But in its twin the leader was paused and not down, and there a hold lost 6.4 s. Only the leader's time since boot could tell the two apart, and that is lost with its machine's restart. A hold that ends early is worse, so this was not taken.
To count the outage and spare only the holds in those writes would need a new kind of entry, which moves deadlines. That was not built.

**Tests.** TestAHoldAgesThoughALeaderWithALoneWriteLeadsAgainIfItsMachineStaysUp fails without the fix, in both its cases.
TestALoneHoldLastsThoughItsRestartedLeaderHasHeardALaterOne fails without the condition on the term. TestALoneHoldLastsThoughItsLeaderCountsTheOutageAfterAPause has pauses and suspensions before the outage. TestALoneHoldOfAPausedLeaderLastsIfOldStandingsReachIt is the twin.
TestAHoldAgesThoughALeaderWithALoneWriteMustLeadAgain and TestAHoldAgesThoughOldStandingsReachALeaderWithALoneWrite are expected to fail. They replace the test that played the seed, which has no time since boot and is not mended.

**Checked** by the fix's author alone. 8,000 random runs paused or suspended a leader, cut the links between its followers, restarted nodes and lost messages by kind. That script is not kept.
The stopwatch gained time in 139, and in the same 139 without the fix. With no restarts of machines, none of the first 4,000 failed. 2,000 fresh seeds passed, and 2,000 of TestRandomRunsWithBootClocks. Real processes were not tried.

**Tested** by a model that did not write the fix: on three real processes, a leader was killed with a lone hold, and had to lead again. Before the fix, holds were over 2 s late in 7 rounds of 10, and by up to 5.4 s. With it, none was over 0.03 s late in the same rounds.
In 31 more, most leaders were first paused with all their clocks, or asleep. Their wall clocks were then set right or 20 s ahead in most, and some restarted twice. The hold survived the election in 24, and never ended early. No real reboot was tried.
In the simulator, 8,000 random runs with such restarts never gained over 30 ms; 783 of them came under rule 9.
The stories that replace the seed have its cause, and a second way to it. They are a little coarser: they read the hold about 3 s after its deadline, where the seed failed at 2.2 s.

## Two more seeds

**How it showed.** Of 60,000 fresh seeds at 3962d99, seeds 8005545 and 8012832 failed with "no cut explains a read". Each read found a hold over 2 s after its deadline. The reads were not stale, and the checker was right.
A developer found them in that run.

**Cause.** The same rule, reached in a wider way than the README said. In both, one voter of three was paused, and another lost its disk, so the group had no leader for seconds. The third had a write that nobody else had any more, and restarted.
The simulator then replayed standings from before that write's term, which showed a trusted majority without it. That voter had to win, and added nothing for the time from its last entry to its restart: 6.5 s in the first seed, and 2.7 s in the second.
It had been running for nearly all of that time. In the first seed it was a follower when it got the write.

No recent fix brought this. The story below and the first seed fail at 12c09b1 too. The second seed passes there, and a bisection points to 52fb001, which does not touch elections or the stopwatch.
The seeds have no time since boot. With one, the story passes.

**What was tried.** The trusted majority counted only if one of its standings was of the write's term or a later one, as is so in any majority whose standings are fresh. Both seeds and the story then passed.
But old standings also let a voter run. In the twin, a paused leader hears only old standings, wins with fresh votes, and counts its pause: the stopwatch gained 4 s, so a hold would end that much early. It was not taken.
To take trusted votes as evidence too might close that gap. That was not built.

**Tests.** TestAHoldAgesThoughStandingsOfAnEarlierTermReachAVoterWithALoneWrite is expected to fail. TestALoneHoldOfAPausedLeaderLastsIfOnlyStandingsOfAnEarlierTermReachIt is the twin, and fails with that attempt.
Only their author checked them. Real processes were not tried.

**Tested** by a model that did not write the fix: the outage in these stories was then cut from 6 s to 5.1 s, and each story is at least as strict as before. Both lengths were run in the simulator against five faulty versions of rule 9.
The two stories of a machine that stays up fail without the fix at either length. Only at 5.1 s do they fail if half the outage is counted, or 2.8 s too little. The two that are expected to fail still do so because the hold is there, and stop failing without rule 9.
The twin's pause is shorter too. It still fails without rule 9, and if a tenth of the pause is counted. The other two stories do not use that length.

**Ended:** That only time spent holding the last entry counts is now the stated rule. See [79](../79-witnessed-time.md).
