# G8. `Won` was false for an `Incr` whose sum is zero

**How it showed.** Whoever counted tickets down was told that the sale of the last one had lost, though the counter had fallen.

**Cause.** `Won` read every integer result as a flag.

**Fix.** The client remembers that the result is a sum or a length: `Incr`, and `INCR`, `DECR`, `INCRBY`, `DECRBY` and `APPEND` through `Raw`.

`Cancel` and `Fate` are given only an ID, so the cluster must say what its 0 means. The outcome table has a new kind of result, `ZeroSum`. On a tagged connection that has sent `CLIENT SETINFO MINUS-ZERO yes`, `CANCEL` and `FATE` write it as `:-0`. The Go client sends that, and an earlier release ignores it. Every other reply is as it was.

At first every tagged connection got `:-0`. But hiredis takes it for a protocol error, so a client built on that lost its connection whenever it asked about such a write.

A flag in each entry turns the new kind on. So an entry of an earlier release leaves the same row on every replica, whether it is replayed or comes in a snapshot. The proofs do not model results.

**Cost.** One more command in the Go client's greeting, in the same round trip. The flag is part of version 5 of the log, and the kind of version 11 of the peer protocol. A snapshot's data has format 4. A sum of zero that an earlier release committed still looks like a loss to `Cancel` and `Fate`, until its ID expires.

**Tests.** TestAnIncrementToZeroHasWon, TestOnlyAConditionCanLose, TestCancelKnowsThatAnIncrementToZeroHasWon, TestCancelAndFateTellTheLastTicketFromALoss, TestASumOfZeroIsMarkedOnlyIfItsEntrySaysSo, TestOnlyAClientThatAsksForMinusZeroGetsIt.
