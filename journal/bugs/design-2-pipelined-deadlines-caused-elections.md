# design-2. Pipelined PEXPIREs of a large value caused elections

**Found by** a model that reviewed the design.

**How it showed.** 8,000 pipelined `PEXPIRE`s of a value of 1 MB, with no transaction, caused elections in 5 tries of 6.

**Cause.** The leader ended an entry by the size of its effects. A change of a deadline is a small effect, for which the feed copies the whole value.

**Fix.** Entries end by [the meter](commands-1-a-small-transaction-took-gigabytes.md), which counts that copy. So does a node's turn, as it did for scripts, so that heartbeats pass between such entries.

**Cost.** A round of replication for each 500 such writes.

**Tests.** TestALeaderBoundsTheWorkThatItHasNotApplied in `internal/core/machine`.
