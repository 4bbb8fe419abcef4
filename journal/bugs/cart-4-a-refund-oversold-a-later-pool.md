# cart-4. A refund oversold a pool that was made anew

**How it showed.** A cart had 2 units of a pool, which expired, was made again under its name, and sold out. The cart's refund freed 2 units there, so 12 of 10 were sold.

**Who found it.** A model that tested selling, on real processes.

**Cause.** A refund, and the release of a void cart, went to whichever pool had the key.

**Fix.** From level 12 on, a pool has an origin, and a lock names those of its pools. The first fix compared versions, and [failed](../490-a-cart-names-its-pools.md).

**What failed.** A pool's ID is that version too. But a restore to other groups gives it a new one, just above the version of the restore, where it cannot be told from that of a new pool. No refund after such a restore returned its units.

**Cost.** A new pool has 8 bytes more. A pool that was made below level 12 has no origin, and is refunded as before. Nothing recorded which pool such a cart had.

**Tests.** TestACartReturnsNoUnitsToALaterPool and TestARestoreToOtherGroupsKeepsPoolsApart fail without the fix. TestEntriesOfLevel11HaveNoneOfTheCartsGuards holds the old rule. The model's script passes.

**Expected to fail:** TestPoolsOfLevel11AreKeptApart
