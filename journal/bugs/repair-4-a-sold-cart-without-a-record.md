# repair-4. A sold cart whose record was lost got no new one

**Found by** a model that tested the repair of carts. After a lossy recovery the seats were sold, the record was absent, and nothing was named. An export of the records lacked that sale until the call was repeated.

**Cause.** The repair changed only locked parts, and wrote a record only for a cart with no decision.

**Fix.** A sold part proves that the cart is sold, so the repair writes that record, with its note. A record that was deleted still has its note, and stays absent. A backup of [one instant](guards-7-a-restore-left-half-carts.md) loses no record.

**Cost.** A record that never had a note, or whose note expired over a day before its parts' will, looks lost once it is deleted, and comes back. Unlike in [carts-4](carts-4-the-repair-revived-deleted-sales.md), that takes no seat, and what it says is true.

**Test:** `TestARepairBringsBackASoldCartsRecord`.
