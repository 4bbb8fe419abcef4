# guards-7. A backup that was taken in mid-sale restored half carts

**Who found it.** A model that tested the operator's guards.

**How it showed.** Of 445 to 617 carts, 34 to 52 had one seat of two sold after the restore and `finish_carts`. Repeated calls said `sold` with a seat unsold, or `void` with one sold, and 4 to 8 seats stayed locked for good.

**Cause.** A backup copies each group at another instant, and a salvage or a lossy recovery takes back only some groups. [The cart's argument](../140-the-cart.md) needs every mark to last.
A closed record was believed without a look at its parts, and nobody could find a lock whose record was lost.

**Fix.** `restore` and `recover --accept-data-loss` end with a repair, which `verdict repair-carts` also runs. [Its rules](../../internal/server/carts/carts.go) complete a cart that is sold anywhere, and give an undecided one its record back.
It uses plain writes, so it can run in the 61 s in which the lost groups refuse the gateways' IDs.

- Each lock and each record now has a *note* beside it, with the cart's contents, so any part leads to the others.
- A lost part may be held by an earlier buyer, whose hold had yet to end when it was copied. The cart then becomes void, and the command names it. This is the only place where a `sold` mark changes.
- A lost pool's limit is unknown. It comes back with its sales and the limit 0.

| Option | Why not |
|---|---|
| Copy all groups at one instant (argued) | It pauses the sale, and does nothing for a salvage or a recovery. |
| Repair in `finish_carts` (argued) | Four languages would each have to notice a loss and scan all keys, and could start only when buyers can take the seats too. |
| Take a lost seat from its holder (argued) | A hold would end early, and a pool would be oversold. |
| Void every torn cart (argued) | It frees seats that were paid for, though most can be saved. |
| Take every absent mark for a lost one | This was the first version, with the contents under the tag's prefix. By reading, each restore would have brought back the sales of deleted shows. So notes lie outside that prefix, and expire by themselves: a key whose note is still there was deleted. |

**Cost.** For a week, a cart has one more key for each tag and one for its record, each with its contents. A restore waits until the groups serve, and reads all keys once.

**What it cannot mend.** Without notes, a lost key looks like a deleted one. So a cart is repaired only if it was caught open or locked, when an older gateway confirmed it, or when the loss reaches back over six days.
If its record is lost too, the command can only name it. A gateway that repeats a call before the repair has ended may be told `sold` while a part is still missing.

**Tests.** TestARestoreLeavesEachCartWholeOrAbsent has a cart for each of the 192 ways to cut the histories of a record and three parts, one a pool. Without the repair, 141 ended wrong.
It also has seats and units that another buyer holds, and deleted shows. TestALossyRecoveryLeavesEachCartWholeOrAbsent has the same 192.
On real processes, three copies of `onsale.py` ran during a backup, and during a salvage, once each. All 1,336 and 1,211 sold carts were then whole, and every pool exact.
The repair changed 73 carts after the backup, and none after the salvage, or when run beside the healthy sale.
