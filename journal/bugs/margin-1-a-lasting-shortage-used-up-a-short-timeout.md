# margin-1. A lasting shortage used up a short timeout

**Found by** TestAShortageThatLastsIsRefusedAndItsBacklogCleared, which failed from the fix of [t2-2](t2-2-a-stall-halved-a-short-timeout.md) on. It was never released.

**How it showed.** With a timeout of 3 s, 200 clients began to refuse later than before. Calls took up to 2.6 s, and still 2.3 s after eight seconds.

**The cause.** That fix shortened the margin before a short timeout. But the same moment also said for how long a shortage is waited out, and when a queued call is given up in an overload.

**The fix.** Those two use the whole margin again, the second only while the client refuses calls at some node. A stall alone still takes nothing from a call's time.
The slowest call now takes 2.3 s, and 0.5 s after eight seconds. With the first change alone, it took 2.5 s. The test is unchanged.

**What is left.** A backlog at a node that is not itself overloaded is served, and not cleared. With the default timeout, the model's calls take up to 5.7 s in the 14 s of such a shortage, while other calls are refused.
