# carts-2. The repair brought back a refunded sale, and voided the next buyer's cart

**Who found it.** A model that tested the fixes to carts and packages.

**How it showed.** A seat was sold, refunded and sold again, and its group lost all that. The repair gave it to the first buyer, whose name sorted first, and freed the second buyer's other seat.

**Cause and fix.** As for [carts-1](carts-1-the-repair-refunded-twice.md). Both carts are now named, and neither is changed.

**Test.** TestARepairChangesNothingThatIsSettled.
