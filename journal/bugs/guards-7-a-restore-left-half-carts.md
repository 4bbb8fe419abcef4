# guards-7. A backup that was taken in mid-sale restored half carts

**Expected to fail:** TestARepairMakesHalfSoldCartsWhole.

Mended for stranded locks. Open for a sold cart that has lost a part, which is only named.

**Who found it.** A model that tested the operator's guards.

**How it showed.** Of 445 to 617 carts, 34 to 52 had one seat of two sold after the restore and `finish_carts`. Repeated calls said `sold` with a seat unsold, or `void` with one sold, and 4 to 8 seats stayed locked for good.

**Cause.** A backup copies each group at another instant, and a salvage or a lossy recovery takes back only some groups. [The cart's argument](../140-the-cart.md) needs every mark to last.
A closed record was believed without a look at its parts, and nobody could find a lock whose record was lost.

**Fix.** `restore` and `recover --accept-data-loss` end with a repair, which `verdict repair-carts` also runs. [Its rules](../../internal/server/carts/carts.go) end each lock as the cart was decided, and give an undecided cart its record back.
It uses plain writes, so it can run in the 61 s in which the lost groups refuse the gateways' IDs.

- Each lock and each record now has a *note* beside it, with the cart's contents, so any part leads to the others.
- A sold cart that lacks a part is named, and the command fails.

| Option | Why not |
|---|---|
| Sell the lost parts again, and void the cart if another buyer has one | This was built, and [taken out](carts-1-the-repair-refunded-twice.md): it oversold, voided paid carts and brought back deleted sales. |
| Copy all groups at one instant (argued) | It pauses the sale, and does nothing for a salvage or a recovery. |
| Repair in `finish_carts` (argued) | Four languages would each have to notice a loss and scan all keys, and could start only when buyers can take the seats too. |
| Take a lost seat from its holder (argued) | A hold would end early, and a pool would be oversold. |
| Void every torn cart (argued) | It frees seats that were paid for, though most can be saved. |
| Take every absent mark for a lost one | This was the first version, with the contents under the tag's prefix. By reading, each restore would have brought back the sales of deleted shows. So notes lie outside that prefix, and expire by themselves: a key whose note is still there was deleted. |

**Cost.** For a week, a cart has one more key for each tag and one for its record, each with its contents. A restore waits until the groups serve, and reads all keys once.

**What it cannot mend.** Without notes, a lost key looks like a deleted one. So a cart is noticed only if it was caught open or locked, when an older gateway confirmed it, or when the loss reaches back over six days.
If its record is lost too, the command can only name it. A gateway that repeats a call before the cart is settled may be told `sold` while a part is still missing.

**Tests.** There is a cart for each of the 192 ways to cut the histories of a record and three parts, one a pool.
TestARestoreEndsTheLocksOfTornCarts and TestALossyRecoveryEndsTheLocksOfTornCarts have those that can be mended. TestARepairNamesEachHalfSoldCartUntilItIsSettled and the marked test have the rest.
