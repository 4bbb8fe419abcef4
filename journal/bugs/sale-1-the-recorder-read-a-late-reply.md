# sale-1. The audit's recorder took a late reply for the next one

**Found by** a model that ran the audit with paused nodes. In one record, a node that had just thawed seemed to give the same two changes on two successive pages.

**Cause.** The recorder, not the store. It went on using a connection after a timeout, so it sent one cursor twice, and read the replies one behind.

**Fix.** After an error, the remaining pages are asked for on a new connection to the same node. Every page that is read is still judged.

**Test:** `TestPagesAfterAnErrorAreReadOnANewConnection`.
