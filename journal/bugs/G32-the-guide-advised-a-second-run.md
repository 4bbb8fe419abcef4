# G32. The guide advised running a transaction again whose reply was lost

**How it showed.** Its table said that a `committed` whose result is an error had changed nothing, and that a later try needs a new ID. The error `COMMITTED` means the opposite, so that transaction would run twice.

**Who found it.** A testing model, by reading. It was not run.

**Cause.** The row made no exception for it.

**Fix.** The error has a row of its own. The protocol's page and the Go client were right.

**Cost.** None.

**Test.** TestTheGuideDoesNotAdviseRunningACommittedTransactionAgain checks only that the row is there.

**Tested** by a model that did not write the fix: redis-py and ioredis each sent a transaction twice under one ID, as the guide does, to a server that had no room for its reply. The server had the tests' backend, and was not a real node.
Both showed a `committed` verdict whose result was the error `COMMITTED`, and each transaction ran once. For redis-py's, `CANCEL` said the same, `FATE` there got `OOM`, and `FATE` at another server gave the reply, as the row says.
By reading, each other error in that place means that nothing was changed. The row above it had the same fault for a counter: [G41](G41-the-guide-called-a-count-of-zero-a-loss.md).
