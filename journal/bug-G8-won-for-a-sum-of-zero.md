# G8. `Won` was false for an `Incr` whose sum is zero

**How it showed.** Whoever counted tickets down was told that the sale of the last one had lost, though the counter had fallen.

**Cause.** `Won` read every integer result as a flag.

**Fix.** The client remembers that the result is a sum or a length: `Incr`, and `INCR`, `DECR`, `INCRBY`, `DECRBY` and `APPEND` through `Raw`. `Cancel` and `Fate` are given only an ID, and the reply does not say what its 0 means, so they cannot know. That part stays open: it needs a new kind of result in the outcome table and in the reply, which was not tried. The comment on `Won` says what to use after them.

**Cost.** None.

**Tests.** TestAnIncrementToZeroHasWon, TestOnlyAConditionCanLose. TestCancelKnowsThatAnIncrementToZeroHasWon is expected to fail.
