# wire-7. redis-py ran a transaction whose watch had died

**Found by** a model that tested the clients and connectors, and as field-7 by a model that tried failures that other projects' users report.

**How it showed.** A transaction overwrote a sale, after a failed health check or a cancelled read.

**Cause.** redis-py opens a closed connection again without an error. The adapter relied on its `WatchError`.

**Fix.** The adapter notes the socket at `WATCH`, and compares it before each later send. It puts the health check off meanwhile. A `MULTI` or `WATCH` outside a pipeline is refused.

**Cost.** The adapter uses private names of redis-py. It is tested with 4.3 and 7.4.

**Test.** TestInRedisPyAWatchDiesWithItsConnection.
