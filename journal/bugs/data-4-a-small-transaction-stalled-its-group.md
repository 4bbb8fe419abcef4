# data-4. One small transaction stalled its group for seconds

**Found by** a model that tested data and transactions.

**How it showed.** 16,000 `APPEND`s of a byte to 1 MB, in one transaction, caused elections and `unknown` on healthy nodes. So did 16,000 `INCREX`es of a number with 5,000 digits.

**Cause.** The feed copies the whole value at each change, which made 16 GB. Floats were charged only in scripts.

**Fix.** [The meter](commands-1-a-small-transaction-took-gigabytes.md) counts the whole value for each change, and each digit that is read or written. It does so whether or not the replica has a feed.

**Cost.** Such transactions are refused.

**Tests.** TestNoCommandRepeatedToItsLimitDoesUnboundedWork in `internal/core/machine`.
