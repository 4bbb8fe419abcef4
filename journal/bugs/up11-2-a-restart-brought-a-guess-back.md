# up11-2. A restart during the fetch brought the guess back

**Found by** a model that tested the fix of [twins10-1](twins10-1-an-upgrade-guessed-at-old-entries.md). A node that was killed while it fetched came back ready, and lacked 33 to 42 of 3,000 seats, in 7 of 7 runs.

**The cause.** The fix borrowed the mechanism for unreadable files, whose whole point is that the next start brings the log back. That replay came after the check.

**The fix.** A replica that has set a log aside behind a snapshot with collections, from below level 12, is checked like one whose replay was ambiguous. It comes back only if the others do not serve.

**Test.** TestARestartBeforeTheFetchBringsNoGuessBack. The tester's script passes 3 of 3.
