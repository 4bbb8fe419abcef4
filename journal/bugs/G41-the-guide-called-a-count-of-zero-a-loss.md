# G41. The guide called a counter that reached zero a loss

**How it showed.** Its table said that a `committed` whose result is 0 had lost, and that a later try needs a new ID. `REQ id DECR left` gives 0 for the last ticket, so a gateway that followed it would count that sale twice, or deny it.

**Who found it.** A model that did not write the change, while trying to break [G32](G32-the-guide-advised-a-second-run.md)'s fix.

**Cause.** The row was meant for writes with a condition, and did not say so. [G8](G8-won-for-a-sum-of-zero.md) was the same mistake in the Go client. The examples send no counter.

**Fix.** The row says so, and counters have a row of their own.

**Cost.** None.

**Test.** TestTheGuideDoesNotCallACounterOfZeroALoss checks only that the row is there.

**Tested** by a model that did not write the fix: on real nodes, `DECR`, `DECRBY`, `INCR`, `INCRBY` and `APPEND` each gave `committed` with 0, had taken effect once, and gave the same answer at another node. A counter that overflowed or was no number gave an error and was unchanged, as the table says.
The table now has no row for a 0 from `SETNX`, `DEL`, `PEXPIRE` or `PERSIST`, which changed nothing. The guide does not use them, and the protocol says what each means.
