# cart-4. A refund oversold a pool that was made anew

**How it showed.** A cart had 2 units of a pool, which expired, was made again under its name, and sold out. The cart's refund freed 2 units there, so 12 of 10 were sold.

**Who found it.** A model that tested selling, on real processes.

**Cause.** A refund, and the release of a void cart, went to whichever pool had the key.

**Fix.** From level 12 on, a new pool records the version at which it was made. Units go back only to a pool that is not newer than the part's mark. The sale moves the mark, so it first notes any pool that has become newer since the lock. An extract of a tag lists its pools first, so that they are older than the marks when it is loaded.

**What failed.** A pool's ID is that version too. But a restore to other groups gives it a new one, just above the version of the restore, where it cannot be told from that of a new pool. No refund after such a restore returned its units.

**Cost.** A new pool has 8 bytes more. If only a pool is loaded again, earlier carts return no units to it. A pool that was made below level 12 has no such version, and is refunded as before.

**Tests.** TestACartReturnsNoUnitsToALaterPool and TestARestoreToOtherGroupsKeepsPoolsApart fail without the fix. TestEntriesOfLevel11HaveNoneOfTheCartsGuards holds the old rule. The model's script passes.
