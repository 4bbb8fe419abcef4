# guards-7. A backup that was taken in mid-sale restored half carts

**Who found it.** A model that tested the operator's guards.

**How it showed.** Of 445 to 617 carts, 34 to 52 had one seat of two sold after the restore and `finish_carts`. Repeated calls said `sold` with a seat unsold, or `void` with one sold, and 4 to 8 seats stayed locked for good.

**Cause.** A backup copied each group at another instant, and a salvage or a lossy recovery takes back only some groups. [The cart's argument](../140-the-cart.md) needs every mark to last.
A closed record was believed without a look at its parts, and nobody could find a lock whose record was lost.

## The fix

**A backup has all groups at one instant,** from level 10 on. To a cart, its restore is then like a crash of all gateways, which `finish_carts` mends. The same goes for any protocol of a user's.

One node [asks every leader](../../internal/server/backup_cut.go) where its log ends, and asks again once all have answered. If no log has grown, all ended there between the two rounds.
Each group then commits a further entry, and if that is in the same term, the leader was the true one. Otherwise the node tries again. No clock is part of this argument.
Leaders propose nothing between the rounds, for a quarter of an election timeout at most ([at first](instant-6-starved-nodes-found-no-cut.md)), but only so that an attempt can succeed. The pause waits for no disk.

Each replica opens a snapshot as it applies that entry. The leader always can. A follower hears of the entry in the second round, and might be past it. So the copy can still start over at another voter.

**A repeated call checks every part,** also of a closed cart. If a part of a sold cart has neither a mark nor a note, the step fails with `TORN`, and the call gives `pending`.
This is in the cart's script, so it holds before any repair has run, and for carts of older gateways.

**`restore` and `recover --accept-data-loss` end with a repair,** which `verdict repair-carts` also runs. [Its rules](../../internal/server/carts/carts.go) end each lock as the cart was decided, and write a lost record again.
Each lock and each record has a *note* beside it, with the cart's contents, so any part leads to the others. A sold cart that lacks a part is named, and the command fails.

| Option | Why not |
|---|---|
| Sell the lost parts again, and void the cart if another buyer has one | This was built, and [taken out](carts-1-the-repair-refunded-twice.md): it oversold, voided paid carts and brought back deleted sales. |
| Only name the half-sold carts | That was the second version. After each backup in mid-sale, it left dozens of carts to be settled by hand. One instant had been rejected, by the guess that it would stop the sale. |
| Take back each torn cart, since it was not yet confirmed when the backup began (argued) | It is exact for seats, which show their owner, but not for units. If the cart was refunded before its pool was copied, the units go back twice, and nothing in the pool shows that. After a lossy recovery it would also undo acknowledged writes in groups that lost nothing. |
| Sell a part that is back at its holds | This was built, and [taken out](ward-1-the-repair-sold-a-refunded-carts-holds.md): it brought back refunded carts, unnamed. |
| Hold writes until every replica has its snapshot (argued) | The pause would last as long as the slowest disk. |
| Fail a backup that cannot have one instant (argued) | Then a cluster in trouble has no backup at all. The command says so instead, and the repair names the carts. |
| Have the repair flag torn carts for the script (argued) | In a lossy recovery, gateways can call before the repair has come that far. |
| Repair in `finish_carts` (argued) | Four languages would each have to notice a loss and scan all keys, and could start only when buyers can take the seats too. |
| Take every absent mark for a lost one, in the repair | This was the first version. By reading, each restore would have brought back the sales of deleted shows. So notes lie outside a tag's prefix, and expire by themselves: a key whose note is still there was deleted. |

## Costs

- A backup pauses all writes once for each attempt. That was not timed by itself.
- Until a group is copied, its replicas keep the old values of the keys that change. A node gives that up at an eighth of its memory, followers first, or after 30 s without word of the backup.
- A repeated call takes a write for each part, and needs their groups. It gives `pending` for a sold cart of which a part was deleted, once that has no note.
- For a week, a cart has one more key for each tag and one for its record. A restore waits until the groups serve, and reads all keys once.

## What nothing can mend

A lossy recovery or a salvage loses acknowledged writes in some groups, with the operator's consent. A backup of different instants does the same.
A repair sees only the keys that are left. Each case below has two histories that leave the same keys, and need different ends. So no repair is right in both, and the cart is named.

**A part has lost its holds.** Carts A and B each have seat Y, and two units of a pool of their own, of which a third buyer also has two. Y's group loses all of this.

1. A buys and is refunded. B buys. The third buyer returns her units of B's pool.
2. B buys and is refunded. A buys. The third buyer returns her units of A's pool.

Either way Y is free, each pool has two units sold, and both carts have a record and a mark that say `sold`. They cannot both be whole.
Making A whole gives away B's paid seat in the first history. Making A absent needs no refund in the first, where one would oversell the pool, and needs one in the second.
Times would tell which cart came last, but not whether it was refunded too. `REFUND` names no buyer, and released programs use it.

**A part is back at its holds.** A cart of seat Y and two units is sold, and Y's group goes back to the hold. Either it stayed paid, and another buyer returned two units, or it was refunded.
The pool is the same. Selling Y leaves half a cart in the second case, and releasing it does in the first. Refunding the units too oversells the pool in the second.

**A lock is left beside a refunded seat.** A cart of seats X and Y is sold, X is refunded, and Y's group goes back to its lock. Either Y was refunded too, or she kept it.
Releasing the lock sells her seat twice in the second case, and selling it leaves half a cart in the first. The lock stays, since it harms nobody who has paid.

**A refund that is partly lost cannot even be named.** A refund is a plain write in each group. If the seats' groups lose it and the pool's keeps it, the keys are those of a paid cart beside another buyer's refund.
That holds whether the seats are back at `sold` or at their locks, which the repair then sells, as [ward-1](ward-1-the-repair-sold-a-refunded-carts-holds.md)'s tester showed. The call says `sold`, as it does for any refunded cart.
Keeping all such locks (argued) would strand paid carts, also after an ordinary restore, and would not help seats that are back at `sold`.

**Why no other protocol helps.** A sale that spans groups is acknowledged in each, and any one of them may lose its share. Taking the other groups back to the same instant would lose acknowledged writes in groups that kept their majority.

Until a named cart is settled by the record of orders, a repeated call says `pending`, and never a false `sold` or `void`.
The repair notices a cart without notes only if it is open or locked. A repeated call notices it too.

## Tests

The first case, run again, had no torn cart among 345. Five nodes with 64 groups then shared three cores with a load of 30,000 requests a second. Each of 15 backups in a row had one instant, and no request was refused.
So had one backup during which two of the nodes were killed.

TestABackupInMidSaleTearsNoCart, with seats and pools, and TestABackupHasNothingFromAfterItsCut fail without the cut. TestABackupThatHasLostItsCutSaysSo, TestAPauseEndsByItself and TestACutIsDroppedOnceItKeepsTooMuch have its limits.

For other losses, there is a cart for each of the 192 ways to cut the histories of a record and three parts, one a pool.
TestARestoreEndsTheLocksOfTornCarts and TestALossyRecoveryEndsTheLocksOfTornCarts have those that can be mended. TestARepairNamesEachHalfSoldCartUntilItIsSettled and TestARepeatedCallHasNoResultForATornCart have the rest.
TestARepairMakesHalfSoldCartsWhole, which was expected to fail, is gone: it demanded the repair that carts-1 showed to be unsafe.

**A model refuted a part of the argument.** The lost writes cannot be mended. But a partly lost refund could be finished, if a refund were a step of the cart that changed its mark. In a small model, all 60 such carts then ended absent.
[`CART REFUND`](../284-the-server-runs-the-cart.md) now does that, and the repair finishes any refund of which one group still knows. TestARepairNamesOrFinishesARefundThatIsPartlyLost has 138 such carts.
It does not help a seller who frees a cart by a bare `REFUND`, nor a sold part that has lost its holds.
