# C11. A voter could get a paused leader's hold without learning of the pause

**How it showed.** A leader's machine was paused for 4 s. It woke and wrote a hold, which did not commit at once. The hold reached another voter in one of two ways, and then the power failed.
That voter was heard in the next election, yet the hold ended 4 s early.

- The leader lost its office, and passed the hold on in a tail, as a voter does that cannot win.
- One follower had the hold, restarted and was elected. Its clock was a little slow, so it waited before its first stamp, and meanwhile sent the hold to the others.

**Who found it.** A model that did not write the change, while trying to break the fix of [L1](L1-clocks-that-jump-in-an-outage.md). It was seen in the simulator only.

**Cause.** By the fix of [C7](C7-a-leader-whose-clocks-stopped.md), a voter takes an entry only once its report has given up the pause. It learns of the pause from the leader's reading.
A tail has no reading, and nor has an append before the leader has resumed the stopwatch. What the sender's standing had said was only in memory.

**Fix.** A voter that takes a tail lowers its report to the sender's, and stores that with the entries. Both have stayed up, so no wall clock is involved.
A new leader sends no entry of an earlier term before it has a reading. That replaces the rule which L1's fix had for one kind of leader.
Entries that are fetched have committed, so a majority already knows of the pause.

**Cost.** A restarted leader whose clock disagrees with the others' waits for up to an election timeout before its first stamp. Followers that lack entries now get no appends for that time either.
After a tail and a power cut, holds can end late by as much as the sender's report was delayed. No format changes.

**Tests.** TestAHoldThatCameInATailDoesNotEndEarly and TestAHoldThatCameBeforeTheLeadersFirstReadingDoesNotEndEarly fail without the fix.

**What is left** belongs to L1: the paused leader restarts with the hold, and no other voter that has it is heard. The documents had said that it was enough for one to have it.

**Tested** by a model that did not write the fix: the change and its tests were only read, and no way round it was found. Neither story was played on real processes, though 1,776 holds under random kills, pauses and cuts, with sound clocks, ended neither early nor over 42 ms late.
