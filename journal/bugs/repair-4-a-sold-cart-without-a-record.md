# repair-4. A sold cart whose record is lost gets no new one

**Open.**

**Found by** a model that tested the repair of carts. After a lossy recovery the seats were sold, the record was absent, and nothing was named. An export of the records lacks that sale until the call is repeated.

**Cause.** The repair changes only locked parts, and writes a record only for a cart with no decision.

**Not mended,** since it was found too late to test a fix. The `reopen` step could write the record. But one that was deleted after its note expired looks lost too, and reviving it would repeat [carts-4](carts-4-the-repair-revived-deleted-sales.md).

**Expected to fail:** TestARepairBringsBackASoldCartsRecord
