# A131. A pause at a replica's first reading of group time counts as a sleep

Open. It is the rest of [A114](A114-a-bound-rose-without-a-sleep.md).

**How it showed.** In a unit test only. A process is paused just between its readings of the time since boot and of the monotonic clock, in the turn in which a replica first hears of group time. That replica's bound on the floor stays too high by the pause.
If the pause nears the retention period, the replica leaves `FATE` of fresh IDs in a closed term to a confirmed leader, and so says `unknown` while it is cut off. No answer is wrong. It lasts until the replica restarts, or its estimate has risen by as much.

**Who found it.** The finder of A114, by reading. A model that did not write that fix showed it.

**Cause.** The first reading sets how far the two clocks are apart without any sleep, and nothing corrects that.

**Left to try.** The node could read the time since boot again if the monotonic clock has moved far across that reading.

**Test.** TestLatestTakesNoPauseAtTheFirstReadingForASleep is expected to fail.

**Ended:** a replica answers by its own applied floor; see [entry 81](../81-say-only-what-is-known-of-an-id.md).
