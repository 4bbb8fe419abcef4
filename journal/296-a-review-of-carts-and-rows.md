# 296. A review of carts and rows of seats

A model that wrote neither [carts](284-the-server-runs-the-cart.md) nor [rows](281-rows-of-seats.md) read both, and tried to break them on real processes.
It found no loss and no wrong answer. It found three faults at the memory limit, and mended them:
[caches that outgrew a node](bugs/shopper-1-the-caches-of-seats-outgrew-a-node.md), [payments that stopped](bugs/shopper-2-payments-stopped-at-the-memory-limit.md), and [the notes of large carts](bugs/shopper-3-notes-beyond-the-memory-limit.md).

## The record

Five nodes, with three replicas of 12 groups, and two proxies, on three cores. 23 buyers contested 1,332 seats and a pool, with holds of 15 ms to 8 s. They used plain writes, `ONCE`, `REQ` with resends and a racing `CANCEL`, and the Go client.
Every second or two a node was killed, frozen, cut off, wiped or drained, or a proxy was killed or frozen, or all nodes were killed. The program was not kept.

| Promise | Check |
|---|---|
| A cart is whole, and not left locked | Its seats after each answer, and its seats and its pool's mark at the end |
| A refund happens once | At most one reply of 1; the pool has sold exactly the units of the sold carts |
| An answer stays true | Each against the cart's end; no `sold` after an acknowledged refund; no `void` while all holds stood |
| A seat has one owner | The times at which a hold or a sale surely had it do not overlap |
| A resend gets the same reply, and a cancelled cart never begins | All replies under one ID |
| The outbox has each result once | The entries that three workers got, which dropped one in ten and took over each other's |
| No cache is stale | `SEATMAP`, `SEATSLEFT` and `HOLDBEST` against an `MGET` in the same transaction |

Eleven runs of 25 to 60 s judged 54,000 carts. Five of the runs came after the last fix.

| Runs | Also had |
|--:|---|
| 3 | A rolling upgrade from 1b9dac7c, whose Go client was killed and frozen in mid-cart throughout. New gateways refunded its carts. |
| 2 | Those old gateways on a new cluster, once with a limit of 3 MiB |
| 2 | That limit alone, which left no room for keys or for outcomes |
| 2 | An archive and backups, restored to 5, 14 or 23 groups, and checked there |
| 1 | Two lists only, so that outboxes were trimmed, and `repair-carts` run 23 times beside the sale |
| 1 | Pipelines of `HOLDBEST` for 1,024 seats, with replies of up to 1 MB |

One upgrade was reported as wrong: an old gateway's `FinishCarts` said `sold` of a cart whose refund had been ordered. Its call began while that cart was open, and before any caller heard `refunded`, so it gave the sale that preceded the refund.
The check had exempted old gateways' carts, and not their calls. For two more runs it held every caller to never hearing `sold` in a call begun after `refunded`, and new callers to the rule in the table.

Not tried: a full disk, a lossy recovery under load, and the Python, Node and Java packages under faults.

## What stays

- After `finalize`, the cluster closes an abandoned cart before an old gateway's `finish_carts` sees it. The old guide ignored that call's result; the changelog now warns a seller who did not.
- At the memory limit, `CART REFUND` within `MULTI` gets `OOM`, as does a consumer that an outbox has never seen. Both refusals are true.
- The 16 lists fall into only 11 of 64 groups, and 4 of 16. Their names are those of 1b9dac7c.

## The tests that the two changes altered

No test was removed. Entries 281 and 284 name the changes, and each scenario is still there, with these remarks:

| Test | Finding |
|---|---|
| A cart whose keys are not text | It looped over the languages, and called none. Each now refunds such a cart, and the seats are checked. |
| Interrupted and late carts, in the table of conformance | A repeated call now ends them, and its answer is checked too. TestAnUpgradeFinishesTheCartsOfOldGateways and the simulator have the carts for which nobody calls. |
| TestAStalledGatewayDoesNotCallASoldCartVoid | It no longer judges the script's answer, which is now the released one's. It holds `CART WAIT` to the same. |
| TestARepairNamesOrFinishesARefundThatIsPartlyLost | Stricter: many carts, which must be finished and not merely named. A refund by bare commands stays a known issue. |
| Roles | They had no case for carts, and now do. |
| The checker and the load's judge | They only gain cases. A bit that says "taken" names no owner, so the load judges only those that say "free". |
