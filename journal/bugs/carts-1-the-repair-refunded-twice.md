# carts-1. The repair of carts refunded a cart twice, and oversold a pool

**Who found it.** A model that tested the fixes to carts and packages.

**How it showed.** A cart of a seat and two units was sold and refunded, and others bought both. The seat's group lost those writes. [The repair](guards-7-a-restore-left-half-carts.md) voided the first cart and refunded its units again, so a pool that had lost nothing sold them twice. No release had the repair.

**Cause.** The repair took a cart's marks, which say what once happened, for who owns what now. But a refund changes no mark, and a part without a mark may have been lost, sold again or deleted. carts-2 to carts-4 have the same cause.

**Fix.** The repair no longer sells a missing part or voids a sold one. It changes only a part that is locked, since a lock does own its seats and units, and only as the cart's own steps would. No cart's result depends on another's, so their order does not matter. The rest is named, and the command fails.

**Not chosen (argued).** A refund step in `cart.lua` would not help programs that refund with `release` and `refund`. Inferring refunds from the surviving seats fails for pools, which do not record their buyers, and for a refund of only the lost part.

**Cost.** guards-7 was open again, until backups had all groups at one instant. After another loss, the operator settles the half-sold carts by hand. If a refund was lost and no surviving seat shows it, the cart's lock is sold, as if the loss had begun just after the sale.

**Test.** TestARepairChangesNothingThatIsSettled. It and the tests of guards-7 replace TestARestoreLeavesEachCartWholeOrAbsent and TestALossyRecoveryLeavesEachCartWholeOrAbsent.
