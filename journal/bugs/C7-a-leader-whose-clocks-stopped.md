# C7. A leader whose clocks had stopped ended holds early

**How it showed.** One of three voters was down, and the leader's virtual machine was paused for 4 s. It woke, committed a hold of 3 s, and crashed. The hold was gone at once.
A shorter pause ended holds early by its length. So did suspensions that were each too short for the leader to notice; those had only been suspected.

**Cause.** The leader's [stopwatch](../04-group-time.md#keys-expire-by-a-stopwatch) lost the pause, and the hold got its deadline without that time. The followers' reports still had it.
The leader's echo had stopped too, so its reading looked merely late, and a follower took the entry and kept its higher report. The next leader added the difference.

**Fix.** A voter takes an entry only once its own report has given up that time. If the leader's latest reading is up to two election timeouts behind, the report simply
goes on from it; were the message only late, the next timely one brings the time back. If it is further behind, the entries are dropped. The leader sends them again
with a fresh echo, which shows that its stopwatch really is behind, and lowers the report. A message that a later reading has overtaken needs neither, so a slow data lane drops nothing.
Every majority then has a voter whose report lacks the pause. A candidate likewise takes a voter's latest report, and not its highest.

Dropping alone would let short pauses pass, or drop entries at every small delay. Lowering alone would make holds late by any time that an append had waited in a socket.

That was not enough after a power cut. The voters that had been down still counted the pause, and so did the leader if its clock was set right meanwhile. Together they were a majority.
So a voter's report, and its record on disk, now also say how much it has given up, until every member's log has caught up. The new leader believes a lower report by up to that much, against any majority.
A voter whose clock is set back can make holds late by no more than that amount. It rests on no wall clock, except [just after a start](C12-a-pause-before-the-first-reading.md).

At first two kinds of voter said nothing of the pause, and a hold ended early all the same. A former leader had forgotten its own reading by the time it heard its successor's; the latest reading is now always kept.
And a voter whose log was behind took the entries that it caught up on as proof that all had heard of the pause. Now only an entry that was stamped after the pause proves that.

**What is left.** If only the leader has the hold, and restarts, and the hold commits later, no voter knows of the pause. That is a case of [L1](L1-clocks-that-jump-in-an-outage.md), which mends it if a majority stayed up.

**Cost.** If a leader's last messages were late, the next election can lose that delay, and holds end so much later. That is up to two timeouts, or more if the delay grew by steps.
After a power cut, one follower's slow link is enough for that: in the simulator, a link of 10 kB/s under load made a hold end up to 1.5 s late.
These losses add up, which is [C23](C23-delays-before-elections-add-up.md). A follower's own pause cost the same, until [C22](C22-a-paused-follower-made-holds-late.md). Reports and records of the log have one more number, under version 11 of the peer protocol and version 5 of the log. Speed was not measured.

**Tests.** TestALeaderWhoseTwoClocksStoppedEndsNoHoldEarly, TestALeaderWhoseTwoClocksStoppedBrieflyEndsNoHoldEarly, TestNoPauseOfALeadersClocksEndsAHoldEarly, TestShortSuspensionsOfALeaderEndNoHoldEarly,
TestAHoldThatAMinorityTookFromAPausedLeaderDoesNotEndEarly, TestAPausedLeaderWhoseClockIsSetRightEndsNoHoldEarly, TestAFormerLeaderThatHearsOfAPauseEndsNoHoldEarly and TestAVoterThatCatchesUpAfterAPauseEndsNoHoldEarly. TestAPauseThatAllHaveHeardOfDelaysNoExpiry shows that the amount is forgotten.

**Checked** by a model that did not write the fix: the tests fail without it. A power cut in which the leader's clock was set right still ended an acknowledged hold early, which is mended above; random runs of that kind then found none.
A paused follower dropped some appends and caught up; the group did not stall. Links that slowed by steps to 2 s dropped none, and made holds late by less than that delay.
Entries that arrive by a tail or a fetch were only read, and narrow links were not run. Neither were real clocks.

**Checked** again, by a model that did not write rule 8: a former leader and a follower that was catching up still let a hold end early, which is mended above.
With a narrow link, a growing delay or a stuttering follower before a power cut, no hold ended early, and none over 1.5 s late. Overloaded lanes behaved the same whether or not entries were dropped. All this was in the simulator.

**Checked** again, by a model that did not write the later fix: its two tests fail without it. If the entry that `Settle` waits for is replaced, only a later leader can report its index as settled, and every member has then heard that leader.
In 216 runs of the simulator, a leader and a follower were cut off with up to twelve entries that the others lacked. A pause and a power cut followed, and no hold ended early.
