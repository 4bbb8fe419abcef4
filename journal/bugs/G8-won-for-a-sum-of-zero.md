# G8. `Won` was false for an `Incr` whose sum is zero

**How it showed.** Whoever counted tickets down was told that the sale of the last one had lost, though the counter had fallen.

**Cause.** `Won` read every integer result as a flag.

**Fix.** The client remembers that the result is a sum or a length: `Incr`, and `INCR`, `DECR`, `INCRBY`, `DECRBY` and `APPEND` through `Raw`.

`Cancel` and `Fate` are given only an ID, so the cluster must say what its 0 means. The outcome table has a new kind of result, `ZeroSum`. On a tagged connection that has sent `CLIENT SETINFO MINUS-ZERO yes`, `CANCEL` and `FATE` write it as `:-0`. The Go client sends that, and an earlier release ignores it. Every other reply is as it was.

At first every tagged connection got `:-0`. But hiredis takes it for a protocol error, so a client built on that lost its connection whenever it asked about such a write.

A flag in each entry turns the new kind on. So an entry of an earlier release leaves the same row on every replica, whether it is replayed or comes in a snapshot. The proofs do not model results.

**Cost.** One more command in the Go client's greeting, in the same round trip. The flag is part of version 5 of the log, and the kind of version 11 of the peer protocol. A snapshot's data has format 4. A sum of zero that an earlier release committed still looks like a loss to `Cancel` and `Fate`, until its ID expires.

**Tests.** TestAnIncrementToZeroHasWon, TestOnlyAConditionCanLose, TestCancelKnowsThatAnIncrementToZeroHasWon, TestCancelAndFateTellTheLastTicketFromALoss, TestASumOfZeroIsMarkedOnlyIfItsEntrySaysSo, TestOnlyAClientThatAsksForMinusZeroGetsIt.

**Checked** by a model that did not write the fix: on three real nodes. A build of 2cad112 was killed under twelve patterns of writes, among them sums of zero, transactions and pipelines with reads, and its folders and its backup were upgraded. For about 4,500 old and 4,000 new IDs, every node gave the first answer again to `CANCEL`, `FATE` and a resend, with the right values, and no time to live had shrunk. That also held for a fifth of them after each node in turn was killed, and one emptied. The replicas' bytes were not compared. 2cad112 refused the upgraded folders and a new backup, and changed nothing. `verdict fate`, `verdict cancel` and `/lookup` show 0. The check found that redis-cli refused `:-0`, and mended that. TestCancelKnowsThatAnIncrementToZeroHasWon lost only its mark, and the fake cluster rightly sets the flag that a real leader sets; the test fails without it.

**Checked** again, for `MINUS-ZERO`, by a model that did not write it: with users and TLS, a writer's `Cancel` and a reader's `Fate` were sent while every node restarted, three times. Each said that the last ticket had won. A wrong password still gives `WRONGPASS`.
