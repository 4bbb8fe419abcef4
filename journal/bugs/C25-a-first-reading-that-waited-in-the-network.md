# C25. A first reading that had waited in the network made holds late

**How it showed.** A voter started empty, and refused a first reading from a leader that had never heard it. The network then stalled for 6 s, and the other nodes were killed and restarted. Holds ended 6.2 s late in 9 of 10 runs, with every clock right.

**Who found it.** A testing model of [C24](C24-a-first-reading-that-waited-in-a-pause.md)'s fix, on real processes. It was there before that fix's second part too.

**Cause.** Since [C18](C18-a-voter-without-a-report.md), such a voter's low report is believed, so that no hold ends early. A reading was taken if it was no older than the time since the first one came, so that a slow link would not keep entries out. A stall looked like such a link.

**What was tried.** The testing model let a silence between readings count for one election timeout at most. None of 6 runs was then late.
But a slow link with few readings then keeps the entries out for longer, and TestAFirstReadingThatWasMeantForAnEarlierProcessIsNotFollowed had to ask less. A stall after many refused readings would still pass. So it was not taken.

**Fix.** On a slow link the readings are all about equally old. So a great age is excused only once readings have had that age, within two election timeouts, for that long. Any other age begins the count again.
Refusing a reading refuses its entries too, so this can end no hold early.

**Cost.** An empty voter takes no entries while its round trips are over two election timeouts and also vary by more than that. A group needs four round trips in one timeout anyway. No format changes.

**Limits.** Two stalls of about the same length, with only a reading of that age between them, still look like a slow link. That was argued, not run, and belongs to [C13](C13-a-clock-that-jumps-in-two-outages.md).

**Tests.** TestAReadingThatWaitedInTheNetworkIsNotFollowedAfterARefusedOne has lost its mark, and is otherwise unchanged. It fails without the fix, and so does TestAReadingThatWaitedInTheNetworkIsNotFollowedAfterManyRefusedOnes.

**Checked** by its author: on real processes, the testing model's case was 6.2 s late in 3 of 4 runs without the fix, and in none of 4 with it.

**Tested** by a model that did not write the fix: on real processes, the stall that first showed it left holds at most 0.1 s late in 4 of 4 runs. An empty voter still took entries over a slow link, in a crash loop and between pauses. The test that lost its mark is otherwise the same. Two equal stalls were not tried.
