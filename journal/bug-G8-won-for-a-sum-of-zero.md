# G8. `Won` was false for an `Incr` whose sum is zero

**How it showed.** Whoever counted tickets down was told that the sale of the last one had lost, though the counter had fallen.

**Cause.** `Won` read every integer result as a flag.

**Fix.** The client remembers that the result is a sum or a length: `Incr`, and `INCR`, `DECR`, `INCRBY`, `DECRBY` and `APPEND` through `Raw`.

`Cancel` and `Fate` are given only an ID, so the cluster must say what its 0 means. The outcome table has a new kind of result, `ZeroSum`. On a tagged connection, `CANCEL` and `FATE` write it as `:-0`. That is the integer 0 in RESP, so an older Go client reads it as before. A further element in the reply would have broken that client. Every other reply is as it was.

A flag in each entry turns the new kind on. So an entry of an earlier release leaves the same row on every replica, whether it is replayed or comes in a snapshot. The proofs do not model results.

**Cost.** The flag is part of version 5 of the log, and the kind of version 11 of the peer protocol. A snapshot's data has format 4. A sum of zero that an earlier release committed still looks like a loss to `Cancel` and `Fate`, until its ID expires.

**Tests.** TestAnIncrementToZeroHasWon, TestOnlyAConditionCanLose, TestCancelKnowsThatAnIncrementToZeroHasWon, TestCancelAndFateTellTheLastTicketFromALoss, TestASumOfZeroIsMarkedOnlyIfItsEntrySaysSo.
