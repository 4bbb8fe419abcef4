# probe-1. Idle followers excused a leader at half speed

**Found by** a model that tested the fix of [K55](K55-a-busy-leader-passes-for-starved.md), which caused it. No release has it.

**How it showed.** A leader under reads shared its core with busy loops, and each follower's core had a program that was busy for a small part of the time. The leader was kept for 6 s in 11 of 11 runs. 061ea21d replaced it in 9 of 11.

**Cause.** A follower took its own waits, for each second that it ran, for what it would be denied under load. But an idle node runs for microseconds at a time, and may wait longer than that at each wake-up.
On cores that were mostly idle, that figure was 0.5 to 3.2, which excused any leader.

**Fix.** Its waits count toward that estimate only up to the share of its cores that other programs use, since a busy node would lose no more. Stolen time counts in full. What a node reports of itself is unchanged.
To count stolen time alone was not tried: K55 also showed with busy loops on every core.

**Tests.** TestIdleFollowersThatWaitAtEachWakeUpDemoteALeaderAtHalfSpeed fails without the fix. TestOnlyWhatOthersTakeOfTheCoresScalesWithTheLoad checks the estimate.

In the case that showed it, with the followers' cores about 80% idle, the leader was replaced in both runs, after 2.1 and 2.7 s. It was kept in two of two before. 061ea21d took 1.1 s in its one such run.
In eight more runs it was kept. Other work then took half or more of a follower's core in those that we read, so that follower would have led no better.
Side by side, K55's test failed in 10 of 10 runs of 061ea21d, and in 0 of 15 with both fixes. Two fifths of them had the busy loops.

**Cost.** Followers now excuse what they would if they were busy. A leader that is denied half a core is kept if other programs use over an eighth of its followers' cores. With idle followers, 061ea21d replaced it then.
