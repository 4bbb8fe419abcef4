# types-5. One frozen consumer kept all others waiting

**How it showed.** A connection pipelined a large `XRANGE` and `XREADGROUP BLOCK 0`, and read nothing. Three healthy consumers got none of 20 entries in 30 s.

**Who found it.** A model that tested the collections, on real processes.

**Cause.** A change wakes only the first in a line. Its connection's writer was blocked, so it never looked, and never left the line.

**Fix.** A waiter whose connection has unsent replies when it joins or parks does not stand for those behind it: they are woken too, up to the first that has none.

**What failed.** The first version judged a waiter only when it parked. The frozen one never got so far.

**Cost.** A tagged connection counts only with over 16 KiB unsent, or thousands of its waiters would wake at each change. One whose socket is full with less than that unsent still holds up its line. [Later replies](cart10-5-a-tagged-consumer-starved-the-others.md) count too.

**Tests.** TestAWaiterThatMayStallHoldsUpNoOther fails without the fix. In the model's script the others get all 20.

**Expected to fail:** TestAWaiterWhoseSmallReplyIsStuckHoldsUpNoOther
