# t2-2. An earlier stall halved a short timeout

**Found by** a model that tested the day's changes. It came with [505](../505-the-smallest-repair.md), and was never released.

**How it showed.** With a `Timeout` of 2 s, a stall of 1.1 s failed calls that had half of their time left, in 11 of 14 stalls.

**The cause.** A stall was taken for the group's round, and the margin before a deadline grew by three rounds, up to half of the timeout. Reads had that margin too.

**The fix.** Only a write's margin grows, and only by a sixth of what its timeout has beyond ten election timeouts. The default of 10 s keeps the whole margin.

**The test** is TestAnEarlierStallTakesNothingFromAShortTimeout. The finder's script failed neither build on the cores that were used for the fix, so only that test shows it.
