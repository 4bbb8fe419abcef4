# A113. A node spun while it waited for group time after an election

**How it showed.** Two of 60,000 fresh seeds of the simulator, 8002394 and 8027244 at 3962d99, failed with `spin`. A node whose clock was five hours fast asked for turn after turn. No answer was wrong.

**Who found it.** The simulator.

**Cause.** Before it proposes old writes again, an origin may need a reading of group time ([A60](bug-A60-old-news-of-group-time.md)). While it waited, it said that it had more to send. A real node would keep a core busy until the reading came.

**Fix.** It notes that it waits for the time, as it does elsewhere.

**Cost.** None.

**Test.** TestAnOriginThatWaitsForGroupTimeAfterAnElectionAsksForNoTurn fails without the fix. Both seeds pass at that commit with it.
