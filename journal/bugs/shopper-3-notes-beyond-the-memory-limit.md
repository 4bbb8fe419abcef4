# shopper-3. The notes of large carts went far beyond the memory limit

**Found by** a model that reviewed carts. No release has it.

**How it showed.** Season tickets of 81 games were confirmed from 200 connections, at a node of 512 MiB whose limit is 134 MB. It ended with 254 MB of data. With two nodes, of which one was frozen meanwhile, it ended with 214 MB, and the process took 525 MiB.

**Cause.** A cart that has begun passes the limit. It begins with 9 KB, and then leaves a note of 4.5 KB in each of its 81 tags. Hundreds began before their notes had filled the node.

**Fix.** Beyond the limit, a cart whose parts take over 512 bytes has them only in the notes of its record and its first part. Its other notes still tell a deleted part from a lost one. The second run ends with 149 MB, and the process takes at most 439 MiB.
If a loss of writes takes both of those notes and the record, the repair can give such a cart's name, but not its parts.
At first it did so only by a lock, and so missed one whose remaining parts were all sold. It now also names a sold part whose note is there and whose record is lost.

**Tests.** TestBeyondTheMemoryLimitACartAddsLittleForEachPart and TestARepairNamesASoldPartWhoseNoteNamesNoOther.
