# guards-8. One command of a writer made snapshots and backups unloadable

**Found by** a model that tested the guards.

**How it showed.** A writer sent `ENCODED WRITE` of a sequence whose part had the sequence's own ID. After the next snapshot no node could start. `backup --verify` called the backup whole, and `restore` failed.

**Cause.** The machine looked the ID up, performed the parts, and then recorded the ID, which by then had a row. The loader refuses a second row. `--verify` checked only sums.

**Fix.**

- A node refuses such a command. If an older node forwards one, the leader cuts the sequence before that part. From level 10 the machine stops there too.
- An older entry keeps its result. Its second row is stored but not indexed, so the ID's outcome is always the part's. The row cannot be left out, because deltas and differences go by the numbers of rows.
- The loader does the same with a second row that could be such a sequence's. It refuses any other, as before.
- `backup --verify` loads each group, with the loader that a restore uses.

**Cost.** `--verify` holds one group in memory at a time. The check that follows the taking of a backup still tests only sums, so that a backup needs little memory.

**Tests.** TestASequenceWithAPartUnderItsOwnIDLeavesAStateThatLoads and FuzzEncodedWrites in `internal/core/machine`, TestAnEncodedCommandCanDoNoMoreThanOneInWords in `internal/server/api`,
and TestVerifyPassesOnlyWhatCanBeLoaded in `internal/server/backup`.

TestGroupsAreCopiedAtOnceFromDifferentFollowers gave `Verify` made-up chunks. It now runs the scan that `Verify` used to be.
