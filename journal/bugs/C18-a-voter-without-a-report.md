# C18. A voter that had no report yet did not report a leader's pause

**How it showed.** A voter started from an empty disk, and heard nothing from its leader, whose machine was then paused for 4 s. The leader woke, and sent it a hold of 3 s.
The power failed before the hold committed, and the leader's clock was set right. All three voters were heard in the next election, yet the hold ended after 0.3 s.

**Who found it.** A model that did not write the change, while trying to break the fix of [C12](C12-a-pause-before-the-first-reading.md), in the simulator and on real processes that read their clocks through an offset.
The author of this fix then found the same for a voter whose disk is intact but holds no report, such as a founder that has never heard a leader.

**Cause.** By C12's fix a voter measures the time that it has given up from its saved report. These voters have none. So they said that they had given up nothing, and were outvoted.

**Fix.** A voter without a report measures from its wall clock. The stopwatch began at group time, so all that it lacks of that clock may be a pause.
A voter that starts empty says that it may have given up any time, since a new machine's clock may not be set yet. Either forgets the amount once every member has caught up.

Saying "any time" for founders too was tried. One clock that was set back in a young group then made holds late, and TestOneClockThatIsSetBackALittleDelaysNoExpiry failed.

With that alone, one of 1,500 fresh runs failed for late expiry, though no clock was wrong. A voter started empty, and its only reading had been 2.4 s on the way. Its low report was then believed.
So a voter without a report now ignores a reading whose echo is from well before its first reading came. The entries must come again, as for any reading that is far behind. That run then passed.

**Cost.** Those entries take one more round trip. Until the amount is forgotten, that voter's low report is believed. So [C13](C13-a-clock-that-jumps-in-two-outages.md) has more cases. The fix stays, since a hold that ends early is worse. No format changes.

**Limits.** A founder without a report, whose clock is also slow when it starts, measures too little by that much. C12's fix rests on the wall clock in the same way. Both can end a hold early, which is [C43](C43-a-pause-that-no-follower-can-tell-of.md).

**Tests.** TestAHoldThatAVoterTookWithItsFirstReadingDoesNotEndEarly fails without the fix, and TestAFirstReadingThatWasMeantForAnEarlierProcessIsNotFollowed without its second part.
TestAHoldAgesThoughAVoterThatStartedEmptyHasItsClockSetBack shows the cost, and is expected to fail.
One test was changed: TestAReadingFromAnEarlierTermIsIgnored starts without a report, so the report that it expects now has that amount. It still compares every field.

**Checked.** On real processes with offset clocks and no boot ID, the hold lasted 0.3 s in 3 of 3 runs before the fix, and 3.0 s in 3 of 3 after. The founder's case ran only in the simulator, with the saved report erased.
Of 1,500 fresh runs with a time since boot, one failed, as it does without this fix; see C13.

**Tested** by a model that did not write the fix: on real processes with offset clocks and no boot ID, the first case's hold lasted 3.0 s in 3 of 3 runs, and 0.3 s in 3 of 3 with the fix taken out. The founder's case was only read. The changed test is as strict as before, and fails if an earlier term's reading is taken.
The fix brought a new bug, on the unchanged program with right clocks. A voter that had started empty was stopped for 6 s just before its first reading, the others were killed, and then all restarted. Holds were 6.1 s late in 11 of 24 runs, and in none of 18 without the fix.
That is [C24](C24-a-first-reading-that-waited-in-a-pause.md), and is mended.
