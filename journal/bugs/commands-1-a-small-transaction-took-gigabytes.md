# commands-1. One small transaction made a node allocate gigabytes

**Found by** a model that tested the commands. This entry also has the design that mends data-1 to data-4, guards-9 and design-2.

**How it showed.** `MULTI`, 8,000 times `SETRANGE` on a value of 1 MB, `EXEC`: 400 KB, within every stated limit. A node reached 4.9 GB in 6 s.

**Cause.** Limits counted a command's size, and not its work. Each `SETRANGE` made an effect with a copy of the whole value, and a transaction kept all its effects.
`COPY` and `RENAME` did the same. Only scripts had a budget.

**Fix.**

- **One meter** (`eval/meter.go`) counts a write's work in bytes copied. A byte that takes new memory counts 32, each byte of a changed value 1 (the feed's copy), a key or an effect 1,024, and a float's digit 256 [or more](meter-3-long-floats-in-many-groups-caused-elections.md).
  From level 10 a write fails at 2^30, with `ERR too much work`, and changes nothing. That is about 32 MiB stored, or 1,000 changes to a value of 1 MiB.
- **The same meter ends entries and sequences.** A leader proposes no more while its unapplied entries hold half that much: see [data-2](data-2-a-sequence-ran-past-the-memory-limit.md) and [data-3](data-3-unforeseen-work-counted-as-free.md).
- **`SETRANGE` has an effect that holds only its change,** `Patch`. A transaction copies the value once, and changes that copy in place. The log never holds this effect, so it needs no level.
- Two searches were quadratic in a transaction: that for a pool's held units, and that for created keys after a script had failed. Both now keep their sums, and undo them.

Before `finalize`, and for entries that are already in a log, see [data-1](data-1-a-transaction-killed-its-replicas-at-every-start.md).

**Considered, and not built.**

- One weight for all bytes. A seat map of 1 MB with some hundred `SETRANGE`s needs a limit near 1 GiB, and a small node dies of 1 GiB of `COPY`s.
- No `Patch`, and dropping each overwritten value instead. The feed would then lose changes of an ordinary transaction.

**A wrong turn.** The first version took the wrong entry's work off the leader's sum, so a group stopped for good after one heavy entry. The script of data-2 still exited with 0, since no node died; its count of `unknown` answers showed it.
The test now ends with one more write.

**Cost.** A transaction past the limit used to work on a node with enough memory, and is now refused. One that rewrites over 30 different values of 1 MiB is such a transaction.

**Tests.** TestNoCommandRepeatedToItsLimitDoesUnboundedWork, which has every command of the table, and TestLargeTransactionsOfASellerAreWithinTheLimit in `internal/core/machine`.
TestEntriesOfLevel9OnLargeValuesDoWhatTheyDid compares replies and keys with a digest that d0d74786's state machine gave.
