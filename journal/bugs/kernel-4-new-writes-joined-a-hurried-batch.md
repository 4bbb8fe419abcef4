# kernel-4. New writes joined a hurried batch, and could not be passed

**Found by** a model that tested the core, by reading the fix of [history-9](history-9-verdicts-waited-behind-scripts.md).

**How it showed.** Only in a test of the ledger, where a script whose verdict was due stayed behind a new one, and was not cancelled. On real processes one verdict took 0.65 s in 18 failovers, which was not traced.

**Cause.** `Ledger.add` appended to the last batch even if that was hurried, and `hurry` leaves such batches alone.

**Fix.** A write that comes behind a hurried batch begins a new one.

**Cost.** At most one more entry each time that proposals are hurried.

**Tests.** TestWritesThatComeBehindAHurriedBatchCanBeHurriedToo in `internal/core/fate`.
