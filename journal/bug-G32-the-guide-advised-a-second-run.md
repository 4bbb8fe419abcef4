# G32. The guide advised running a transaction again whose reply was lost

**How it showed.** Its table said that a `committed` whose result is an error had changed nothing, and that a later try needs a new ID. The error `COMMITTED` means the opposite, so that transaction would run twice.

**Who found it.** A tester, by reading. It was not run.

**Cause.** The row made no exception for it.

**Fix.** The error has a row of its own. The protocol's page and the Go client were right.

**Cost.** None.

**Test.** TestTheGuideDoesNotAdviseRunningACommittedTransactionAgain checks only that the row is there.
