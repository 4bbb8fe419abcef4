# G5. After an election, the default client sent a refused write again and again

**How it showed.** In a surge with a killed leader, one write was refused 381, 1,226, 1,560 and 2,050 ms after the news of the new leader, and sent again each time. Its caller heard nothing until 2,344 ms.

**Cause.** The client gave a write its verdict after an election only while its window was closed. A node that has served nothing refuses a write as `no-leader`, and marks nothing, so the window stayed open.

**Fix.** Half an election timeout after the news of a leader, an older write that has no attempt open ends as `NotApplied`, whatever the window is. So does one whose attempt is refused later, but a `term-closed` with no sign of overload has a whole timeout. With only half, `bench faults forwarded` on two busy cores refused 9,133 holds whose slowest first verdict took 146 ms; that was one run, and their reasons were not recorded. A `no-leader` for an attempt of the old term has a whole timeout too: a follower says that of the writes that it held for the old leader. At first it had half, and `bench faults forwarded` on four busy cores refused such holds in 4 of 21 kills; then in none of 21. The verdict has the reason that the node gave, and `ErrOverloaded` only if that is `overloaded`.

**Cost.** A write whose `term-closed` comes over one timeout after the news is no longer sent again, even without overload. Its caller must start again.

**Tests.** TestByDefaultAWriteIsNotSentAgainAndAgainAfterAnElection, TestByDefaultAWriteThatNoNodeTakesHasItsVerdictSoonAfterAnElection, TestByDefaultAWriteIsSentAgainIfItsTermClosedWithinOneTimeout, TestByDefaultAWriteThatWaitedForTheOldLeaderIsSentAgainWithinOneTimeout, TestByDefaultAWriteThatTheNewLeaderDoesNotTakeHasOnlyHalfATimeout. The model of TestImpatientBurstsGetNoWrongAnswer now allows this verdict, and still checks that it is true.

**Checked** by a model that did not write the fix: its tests fail without the fix. The changed model still checks that every refusal is true. The check found the refusals of `no-leader` above, and mended them. On four busy cores `bench faults forwarded` still misses "commits" at times: in 2 of 4 runs of three kills, and in 2 of 16 kills beside 1 of 16 for 2cad112. On the slowest kills the cause is the limit of one timeout. On eight cores of a busy machine, 2 of 18 kills had refusals, and 1 of 16 at 2cad112. Those two were `term-closed` 100 to 150 ms after the election. By reading, the window was closed, and the older rule refuses such a write too.

The fix for `no-leader` was checked by a model that did not write it. Its test fails without it. By reading, it only sends again an attempt that is known to be dead, and within the same one timeout. No test in its package kept it to attempts of the old term, so the last one above was added. No benchmark was run again.
