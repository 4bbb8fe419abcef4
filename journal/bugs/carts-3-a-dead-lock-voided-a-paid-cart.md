# carts-3. The repair voided a paid cart for a void cart's lock

**Who found it.** A model that tested the fixes to carts and packages.

**How it showed.** After a restore or a lossy recovery, a paid cart was voided because another buyer had its seat. The same run then released that lock.

**Cause and fix.** The repair let carts compete in the order of their names. Since [carts-1](carts-1-the-repair-refunded-twice.md) it voids no sold cart. The dead lock is released, and the paid cart keeps what it has, and is named.

**Test.** TestARepairChangesNothingThatIsSettled.
