# C25. A first reading that has waited in the network makes holds late

**Open.**

**How it showed.** A voter started empty, and refused a first reading from a leader that had never heard it. The network then stalled for 6 s, and the other nodes were killed and restarted. Holds ended 6.2 s late in 9 of 10 runs, with every clock right.

**Who found it.** A tester of [C24](bug-C24-a-first-reading-that-waited-in-a-pause.md)'s fix, on real processes. It was there before that fix's second part too.

**Cause.** Since [C18](bug-C18-a-voter-without-a-report.md), such a voter's low report is believed, so that no hold ends early. A reading is taken if it is no older than the time since the first one came, so that a slow link does not keep entries out. A stall looks like such a link.

**What was tried.** The tester let a silence between readings count for one election timeout at most. None of 6 runs was then late.
But a slow link with few readings then keeps the entries out for longer, and TestAFirstReadingThatWasMeantForAnEarlierProcessIsNotFollowed had to ask less. A stall after many refused readings would still pass. So it was not taken.

C18's fix stays, since a hold that ends early is worse.

**Test.** TestAReadingThatWaitedInTheNetworkIsNotFollowedAfterARefusedOne is expected to fail.
