# conn10-1. After a failed `multi({ pipeline: false })`, the adapter for ioredis refused every command

**Found by** a model that tested the adapters after the changes of [440](../440-adapters-guard-where-the-library-writes.md).

**How it showed.** The proxy restarted, and the caller left the transaction at its error. Every later command of that client got `EXECABORT`, until one was `EXEC` or `DISCARD`.

**Cause.** The adapter cannot tell a later command of the failed transaction from one that stands alone.

**Fix.** It throws at a `MULTI` outside a pipeline, as redis-py's does. Ending the transaction at its first error was rejected: a caller that does not await each call would have the rest run alone, past its watch.

**Cost.** The form fails also with no fault; the last release's guide said not to use it. A pipeline that sends `MULTI` and no `EXEC` leaves its transaction open, and its caller must end that.

**Test.** TestIoredisSendsNothingLateOrOutsideItsTransaction, the way `unpipelined-multi`. The four other `unpipelined` ways used the refused form. They now send their `MULTI` in a pipeline of its own, and check all that they did.
