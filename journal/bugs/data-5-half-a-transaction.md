# data-5. A refused command did not abort its transaction

**Found by** a model that tested the data commands of d0d74786.

**How it showed.** `MULTI`, `DEL hold`, an `EVAL` of 33 KB, `EXEC` gave `[1, ERR script too large]`. The hold was gone, and the sale was not made.
A token of over 1,000 bytes did the same, and so did a value of over 1 MiB in `GETSET`, `SET … GET` or `SET … EXAT`.

**Cause.** `transaction.parseWrite` copied Redis, which reports most mistakes in arguments only in `EXEC`'s reply. It excepted one kind of error, an option that Verdict lacks.
Limits that Redis does not have fell on the wrong side. And nothing checked the size of a value in the general form before it ran.

**Fix.** No error is put off. Whatever a node or proxy finds wrong with a command inside `MULTI`, it says at once, and `EXEC` gets `EXECABORT`.
That includes a nested `MULTI`, and a `WATCH` inside one, after which the transaction used to run unguarded. An error that is found while a command runs, such as `INCR` on text, stays in its place in the reply.

Adding the errors of size to the exceptions was not built: the next new limit would have been missed too.

**Cost.** This differs from Redis 7, which runs the rest of a transaction that has `SET k v NX XX` in it. The log's format and meaning are unchanged.

**Test.** TestEveryRefusedCommandAbortsItsTransaction, at a node and at a proxy.

**Changed tests.** Both demanded that the rest runs.

- TestTransaction has lost its three refused commands to the new test.
- TestTransactionsReplyAsInRedis makes Redis abort where Verdict refused, and wants the error that Redis has for that command. It then repeats the transaction without those commands, so it compares as many results as before.
