# data-5. A refused command did not abort its transaction

**Found by** a model that tested the data commands of d0d74786.

**How it showed.** `MULTI`, `DEL hold`, an `EVAL` of 33 KB, `EXEC` gave `[1, ERR script too large]`. The hold was gone, and the sale was not made.
A token of over 1,000 bytes did the same, and so did a value of over 1 MiB in `GETSET`, `SET … GET` or `SET … EXAT`.

**Cause.** `transaction.parseWrite` copied Redis, which reports most mistakes in arguments only in `EXEC`'s reply. It excepted one kind of error, an option that Verdict lacks.
Limits that Redis does not have fell on the wrong side. And nothing checked the size of a value in the general form before it ran.

**Fix.** A command that is beyond any of Verdict's limits is refused at once, and `EXEC` gets `EXECABORT`. Values are measured before the command is queued.

**A wrong turn.** The first fix put off no error at all, which needs no list of limits. But the manual promised Redis's behaviour for `SET k v NX XX`, and a tester's recorder that relied on it never finished. So that part was taken back, and the two tests that it had changed are as they were.

**Test.** TestACommandBeyondALimitAbortsItsTransaction, at a node and at a proxy.
