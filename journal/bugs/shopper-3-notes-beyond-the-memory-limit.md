# shopper-3. The notes of large carts went far beyond the memory limit

**Found by** a model that reviewed carts. No release has it.

**How it showed.** Season tickets of 81 games were confirmed from 200 connections, at a node of 512 MiB whose limit is 134 MB. It ended with 254 MB of data. With two nodes, of which one was frozen meanwhile, it ended with 214 MB, and the process took 525 MiB.

**Cause.** A cart that has begun passes the limit. It begins with 9 KB, and then leaves a note of 4.5 KB in each of its 81 tags. Hundreds began before their notes had filled the node.

**Fix.** Beyond the limit, a cart whose parts take over 512 bytes has them only in the notes of its record and its first part. Its other notes still tell a deleted part from a lost one. The second run ends with 149 MB, and the process takes at most 439 MiB.
The price: if a loss of writes takes both of those notes and the record, the repair names such a cart only by a lock.

**Test.** TestBeyondTheMemoryLimitACartAddsLittleForEachPart.
