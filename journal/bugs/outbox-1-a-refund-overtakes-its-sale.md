# outbox-1. One worker can get `refunded` while another still has `sold`

**Who found it.** A model that listed the documents' promises.

**How it shows.** The outbox has a cart's `sold` before its `refunded`. But a consumer group may hand them to two workers, or the first may die with `sold` pending. A worker that pays back nothing for an unknown cart, and a second that charges later, leave the buyer charged.

**It is open.** These were argued, and none was built:

| Option | Why not |
|---|---|
| Append `refunded` only once every group has acknowledged `sold` | One unused group would withhold all refunds from the others. |
| End a group's read before a `refunded` whose `sold` is pending | One dead worker, or one entry that is never acknowledged, would stop all later payments of that list. |
| Acknowledge the pending `sold` when `refunded` is delivered | A live worker may still be charging. |
| Set that `refunded` aside in its group, and deliver it after the acknowledgement | This would work. It needs a new part in a stream's format, which trims, extracts and the removal of groups must all heed, or a refund is lost. It also needs the ID of each cart's `sold`, which nothing keeps. |

**The remedy** is in [the shop's bank](../../examples/shop/bank.py): record a refund under the cart's name even if nothing was charged, so that a later charge does nothing.

**Expected to fail:** TestNoWorkerGetsARefundWhileAnotherHasTheSale
