# 334. The example shop

## The problem

The example gateway held and confirmed seats of one tag. A model that built a sale had to invent the rest: a queue, a payment worker and refunds. Its queue could not give a true place, since visitors who had left still counted.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| Language | Python, with the standard library's server | Go needs no `pip install`, but the guide is in Python, and the shop exercises threads, batches and asyncio. |
| The line | Three sorted sets and one script, which every page runs | A process that admits visitors is one more to keep alive. A visit drops up to 20 who have gone and admits up to 20, so its work is bounded. |
| Pages | Forms, and no JavaScript | One function makes all markup and escapes every other string, so no page can forget to. |
| A form that is sent twice | The form names the cart | Request IDs in the form would expire after five minutes on an open page. |
| Who charges | Only the worker, from the outbox | A gateway that charges can die between the sale and the charge. |

A page view is a write to one group, so the room serves what one group runs of such scripts. That was not measured. A larger sale needs several rooms, or visitors who mostly read `ZRANK`.
A gateway that dies while it holds tickets leaves them, and that much of the buyer's limit, to expire.

## Mistakes

Both were found by reading, in the first version of "Drop". It ended the buyer's allowance and, if that won, confirmed the cart with no data, to make it void.

- If the gateway died between the two, the repeat lost, and the seats stayed held.
- A second, slow copy of the first form could renew the allowance in between. The cart would then be sold with no order, and never charged.

"Drop" now always confirms, with a card that the bank declines. If the cart is sold after all, the worker refunds it.

## Tests that were replaced

`TestExamples/gateway` and `TestTheExampleGatewayTellsABuyerWhoRetriesThatHerSeatsAreHers` went with the gateway. `TestOneCommandOpensTheShop` has their scenarios: a repeated hold, a repeated confirm, and another buyer's confirm.
