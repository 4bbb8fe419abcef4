# guards-9. A transaction of PEXPIREs made a healthy cluster say `unknown`

**Found by** a model that tested the guards, from a lead of one that tested the commands.

**How it showed.** Transactions of 16,000 `PEXPIRE`s on 1 MiB caused up to 25 elections, and other groups' clients waited 4.5 s.

**Cause.** As in [data-4](data-4-a-small-transaction-stalled-its-group.md): the feed copied the value each time, and then dropped nearly all the copies.

**Fix.** [The meter](commands-1-a-small-transaction-took-gigabytes.md) refuses the transaction. And once a feed has had to drop a change of the entry that it is recording, it copies no more of that entry, and begins again after it.
That also makes such an entry of an older leader cheap.

**Cost.** A reader whose cursor is inside such an entry gets `TRIMMED`. One whose cursor is before it always did.

**Tests.** TestAFeedCopiesNoMoreOfAnEntryThanItCanHold in `internal/core/feed`, and TestNoCommandRepeatedToItsLimitDoesUnboundedWork in `internal/core/machine`.
