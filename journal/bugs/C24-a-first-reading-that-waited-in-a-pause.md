# C24. A first reading that had waited in a pause made holds late

**How it showed.** A voter started empty, and was paused for 6 s just before its first reading. The others were killed, and then all restarted. Holds ended 6.1 s late in 11 of 24 runs, with every clock right.

**Who found it.** A testing model of [C18](C18-a-voter-without-a-report.md)'s fix, on real processes. That fix brought it. This one is the testing model's.

**Cause.** A first reading was ignored only if it was older than the process. One that waited through a pause is not.

**Fix.** Its age is compared with the time since the first reading came.

**Cost.** On a link that is always slow, a voter without a report takes its first entries one round trip later.

**Test.** TestAFirstReadingThatWaitedInAPauseIsNotFollowed fails without the fix. With it, none of 18 runs of the testing model's case was late, and C18's case still held.

**Tested** by a model that did not write the fix: on real processes, the first case was late in none of 12 runs, and in 5 of 8 with the fix taken out. With offset clocks, C18's hold still lasted 3.0 s in 2 of 2.
An empty voter soon took entries after a crash loop, repeated pauses, 5 s without a way to its leader, and a restore, and on links of 140 ms each way. So did founders, and new replicas in a move. Each was run once or twice, and no hold ended early. Narrow links, and round trips of over two election timeouts, were only read.
The fix is not whole. A refused reading starts the count too, and a later pause is then part of it. When five nodes' leaders had never heard the empty voter, and it was paused just after refusing their first reading, holds were 6.1 s late in 7 of 19 runs. That happens without the fix too.

That testing model's fix is in: the time since the first reading is now running time, which leaves a pause out. None of 6 runs was then late, and TestAReadingThatWaitedInAPauseIsNotFollowedAfterARefusedOne fails without it.
One test now advances running time too. A model that did not write that has read it: its checks are the same.
By argument, a voter that has refused readings for some time still takes one that waited in a pause no longer than that. [C25](C25-a-first-reading-that-waited-in-the-network.md)'s fix covers that.

**Tested** by a model that did not write the fix: with running time, the second case was late in none of 12 runs on real processes, and in 4 of 6 without it. An empty voter still soon took entries after a crash loop, repeated pauses and a restore, and on links of 140 ms each way, once each.
But at 7f03717, holds were still 6.2 s late in 9 of 10 runs if the network stalled for 6 s and the voter ran on, since that time counts as running. That happened before this change too.
That is [C25](C25-a-first-reading-that-waited-in-the-network.md), and is mended.
