# 140. A cart that any gateway can finish

## The problem

A cart's sections, standing tickets and buyer's limit lie in different slots, and a write covers one. With one confirm after another,
20 kills of gateways left up to 21 carts half sold. Three things can go wrong between two confirms: the gateway dies, a hold expires,
or the gateway pauses, and wakes after another has cleaned up.

## The recipe

All of it is [`cart.lua`](../internal/lab/oldcart/cart.lua), which the server has since [replaced](284-the-server-runs-the-cart.md). A *part* is a cart's keys of one tag. Each part has a *mark*, a key in its own slot.

1. **Open.** Store the contents under the cart's name, and put the name on one of 16 lists. Other contents under that name are refused.
2. **Lock** each part that has no mark. If all its holds are there, its seats stop expiring, its units are claimed, and the mark is `lock`. Otherwise its holds are released, and the mark is `void`.
3. **Finish** each part: as `void` after meeting a void mark, and as `sold` after passing the last part without meeting one.
4. **Close.** Store the result, and take the name off the list.

Each step returns the next. So a language needs only a loop, and no two can disagree.

## Why it stays whole

This is argued and tested, not model-checked. A step is one script, so a mark changes together with its part. Marks never expire.

1. All gateways work on the same parts, since the first *open* fixes them.
2. A cart's first `void` can only be written by a lock step, on a part that had no mark. Any other follows from having seen one.
3. Whoever writes `sold` has seen a mark that is not void on every part. After that no part lacks a mark, so no first `void` can come.
   One cannot have come before: it would have stayed until the first `sold`, whose writer would have seen it. So no cart has both.
4. **Expiry.** Nothing is sold until all is locked, and what is locked does not expire. An earlier expiry makes the cart void.
   A locked seat has another value than the token, so a late release or extension misses it.
5. **A late gateway.** A cart is closed only when every mark is final, and a step on a final mark changes nothing. That holds even if the same token has new holds, and after the retention period.
   Units are refunded only in the step from `lock` to `void`, so once.
6. **No leak.** Nothing is locked before the cart is on a list, and it leaves the list only when nothing is locked.

No step reads a clock. The result follows from the marks, so there is no write that decides, and a second gateway need not judge whether the first is dead. It takes the same steps.
A restore or a lossy recovery that takes one group back is outside this argument.

## Options

| Option | Why not |
|---|---|
| Confirm in turn, and undo on a loss | The feed shows sales that are then taken back, and a crash leaves half. |
| Extend the holds, decide in the order's key, and confirm (argued) | An outage that outlasts the extension breaks a cart that is decided. |
| Lock by value alone, with no marks (argued) | After a void cart is closed, a late hold and a late lock would take a seat for ever. |
| Marks that expire (argued) | It needs a bound on pauses, or clocks that agree across groups. |
| Lock units as a hold that lasts for years (argued) | `RESERVE` loses under a lowered limit, where `CLAIM` wins. The price of `CLAIM` is that a pool counts locked units as sold. |
| Void carts after a timeout (argued) | It adds a clock, and loses sales that could be completed. |

## Measured

Three nodes and the load shared four cores of a busy machine.

| Three seats of three tags, holds included, from Go | Plain confirms | The cart |
|---|--:|--:|
| Writes | 6 | 11 |
| Carts a second, one buyer, one run | 187 | 100 |
| 128 buyers, three runs in turn | 7,194 to 7,578 | 2,562 to 2,754 |

Each step carries the script's 3.8 KB through the log. A script for each step would be smaller, and was not tried. A cart leaves one key, and one for each part.

[`onsale.py`](../examples/python/onsale.py) ran four times with 100 kills of gateways, five kills and five freezes of nodes. It sold 1,170 to 1,204 carts, of which 184 to 321 had lost their gateway before it could report.
No cart was half sold, and no ticket or allowance leaked. None was open 0.21 to 0.27 s after the last kill, with a finisher that started then. The test logs that time, and does not assert it.

## What failed

- The first script released a void part's holds each time it was asked. The test that pauses a gateway after every step, and makes the holds again, showed a late step freeing a new hold. A final mark now ends the step.
- Two planted bugs were caught: a lock that ignores a final mark, and one that keeps the seat's time to live.
- At the memory limit, a cart that is locked everywhere completes. One that is not stays pending, with its locks, until there is room.
- A finisher takes carts in turn. While a group is down, each cart that needs it costs a timeout, and other abandoned carts wait behind those.
