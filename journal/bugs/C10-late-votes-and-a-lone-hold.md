# C10. Late votes let a paused leader's hold end early

**How it showed.** A leader woke from a pause of 4 s, wrote a hold that nobody else got, and restarted. The other two voters had stayed up, and could elect only that one.
Their votes were delayed for one and a half election timeouts. It won, and the hold ended 3.7 s early.

**Who found it.** A model that did not write the change, while trying to break the fix of [L1](L1-clocks-that-jump-in-an-outage.md). It was seen in the simulator only.

**Cause.** The winner decides from the voters' standings whether to count its outage. A standing is dropped after an election timeout, but a vote is not. With no standing left, it counted the outage.

**Fix.** Once the standings have shown that a trusted majority lacks its last write, the replica remembers that until there is a leader, or until it hears of another voter that has the write.

**Cost.** It also remembers if that majority then restarts. It then runs later than it would have, by at least half a timeout, and holds end late by the time for which it was down itself. No format changes.

**Test.** TestAHoldThatOnlyAPausedLeaderHadLastsThoughItsVotesAreLate fails without the fix.

**Tested** by a model that did not write the fix: the change and its test were only read, and no way round it was found. Late votes were not played on real processes.
