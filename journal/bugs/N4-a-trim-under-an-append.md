# N4. Trimming the log could clear the entries of an append that Raft still held

**How it showed.** By reading, and then in a test of the log with the real Raft library. It was never seen on a node, which would have panicked.
That needs a tick whose drain stops at its limit of four `Ready`s, just after Raft has made an append of applied entries.

**Cause.** The log gave Raft a slice of its own array. `trim` clears the slots of that array, so that the entries can be freed.

**Fix.** The log gives out a copy of the slice. It shares the entries, which never change.

**Cost.** One small allocation each time that Raft reads entries. It was not measured.

**Tests.** TestTrimmingTheLogLeavesAnAppendInsideRaftWhole.

**Checked** by a model that did not write the fix: its test fails without the copy. Nothing else was tried.
