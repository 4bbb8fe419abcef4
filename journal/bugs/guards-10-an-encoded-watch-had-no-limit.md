# guards-10. An encoded WATCH escaped the limit of 1,024 keys

**Found by** a model that tested the guards.

**How it showed.** An `ENCODED WRITE` that watched 1.2 million keys committed after up to 12 s and 41 elections.

**Cause.** The limit was tested only where words are parsed.

**Fix.** The check of encoded input counts the keys of a watch, and a transaction's guards. It had three more such gaps, now closed: the keys of a read in a transaction,
a read whose query was not its command's (an `EXISTS` that fetched values), and the words of a command. What an older node forwards meets [the meter](commands-1-a-small-transaction-took-gigabytes.md).

`Write.Valid` is unchanged. A leader drops a message that fails it, so an older node would send such a write for ever.

**Cost.** None.

**Tests.** TestEncodedWritesMeetTheLimitsOfWords in `internal/core/machine`.
