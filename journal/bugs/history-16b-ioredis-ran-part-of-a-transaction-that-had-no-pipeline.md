# history-16b. ioredis ran part of a transaction that had no pipeline

**Found by** a model that checked recorded histories.

**How it showed.** With `multi({ pipeline: false })` and a lost connection, the commands after `MULTI` ran one by one. Or `MULTI` was resent without its `EXEC`, and every later write got `QUEUED`.

**Cause.** ioredis knows a transaction only if it is a pipeline. The manual merely said not to use the option.

**Fix.** The adapter writes a transaction's commands only behind its own `MULTI`, and its `EXEC` only behind all of them. See [440](../440-adapters-guard-where-the-library-writes.md).

**Cost.** None.

**Test.** TestIoredisSendsNothingLateOrOutsideItsTransaction: the `unpipelined` ways.
