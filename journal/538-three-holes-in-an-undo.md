# 538. Three holes in an undo

[The undo of a show](480-undoing-a-show-with-carts.md) had three open wrong results. Each lacked one piece of evidence.

| Bug | Now | Other options |
|---|---|---|
| [A pool made anew beside its carts' marks](bugs/cart11-1-a-second-undo-oversold-a-pool.md) | `POOLORIGIN` without a number gives the pool's origin. If the file has another, a cart that is still sold with that pool refuses the load. | Comparing the marks' units with the pool's count needs no command, but other sales can hide the lack, and a seller's `REFUND` fakes it. |
| [A file that has lost lines](bugs/cart11-2-a-cut-extract-deletes-marks.md) | An extract's last line says how many it has. A file that does not add up is refused, if it would change any cart. Whole extracts can still be joined. | A count for each tag misses a tag that is cut out whole. A total on every line needs two passes, and a backup may come through a pipe. |
| [A refund that found no record](bugs/cart11-4-a-refund-of-a-deleted-record-is-dropped.md) | The repair makes that refund, once the record is there. | The load could, but only the repair brings back a record that the file lacks. |

**Cost.** A load makes one write that changes nothing for each of the file's pools, one after another. `POOLORIGIN` is of level 12, and extracts are new in this release, so no format of b01ab46a changes.
A cart of a still earlier pool of that name also refuses the load, though the file's pool did not count it either.

**Not tried.** [outbox-1](bugs/outbox-1-a-refund-overtakes-its-sale.md) needs a new part in a stream's format. [shop-2](bugs/shop-2-a-deleted-cart-was-called-void.md) needs a key that is never deleted, or a date in the call.
