# A113. A node spun while it waited for group time after an election

**How it showed.** Two of 60,000 fresh seeds of the simulator, 8002394 and 8027244 at 3962d99, failed with `spin`. A node whose clock was five hours fast asked for turn after turn. No answer was wrong.

**Who found it.** The simulator.

**Cause.** Before it proposes old writes again, an origin may need a reading of group time ([A60](A60-old-news-of-group-time.md)). While it waited, it said that it had more to send. A real node would keep a core busy until the reading came.

**Fix.** It notes that it waits for the time, as it does elsewhere.

**Cost.** None.

**Test.** TestAnOriginThatWaitsForGroupTimeAfterAnElectionAsksForNoTurn fails without the fix. Both seeds pass at that commit with it.

**Tested** by a model that did not write the fix: the new test fails without it. By reading, no write can wait for a turn that never comes: each tick and each message of the group flushes it, and that clears the note and asks for the time again. Over two million checked calls on real processes, under over 300 mixed faults and with nodes that had no replica, showed no wrong answer. The spin itself was not provoked on real processes.
