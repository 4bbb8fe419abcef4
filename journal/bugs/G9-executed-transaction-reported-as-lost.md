# G9. An executed transaction was reported as having changed nothing

**How it showed.** A node that cannot fetch a transaction's reply answers `committed`, with the error `COMMITTED` as the result. `Cancel` and `Fate` then gave `Won() == false` and an `Err`, which means that nothing was changed.

**Cause.** The client took every error in a result for the command's own.

**Fix.** `COMMITTED` is decoded as an executed transaction, with no error.

**Cost.** None.

**Tests.** TestATransactionWhoseReplyIsOutOfReachHasWon.

**Checked** by a model that did not write the fix: its test fails without it.
