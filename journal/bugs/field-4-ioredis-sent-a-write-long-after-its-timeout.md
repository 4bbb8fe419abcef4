# field-4. ioredis sent a write long after its timeout

**Found by** a model that tried failures that other projects' users report.

**How it showed.** A `DEL` timed out while the proxy was down. It was first sent 14 s later, and freed a seat that had been sold meanwhile.

**Cause.** ioredis keeps a rejected command in its queues. It also keeps the connection, so a write that waits behind a blocked read runs whenever that ends.

**Fix.** The adapter writes no command whose caller has an answer, and resets a connection that still has one. See [440](../440-adapters-guard-where-the-library-writes.md).

**Cost.** After a timeout the other commands of that connection are resent, and its watches die.

**Test.** TestIoredisSendsNothingLateOrOutsideItsTransaction: the `offline` ways, `behind-a-block` and `blocking-timeout`.
