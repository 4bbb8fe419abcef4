# ops9-4: the undo of an interrupted `delete` refunded a cart twice

- **Found by** a model that tested the operator's tools.
- **It showed** as 14 units in sold carts, of a pool of 10.
- **Cause.** `delete` removed marks first. The load brought back the mark `sold`, and kept the pool, which had had the cart's refund. The repair refunded it again.
- **Fix.** `delete` removes marks last. The load writes no mark of a changed cart beside a kept pool: it leaves the part as the cluster has it, or names the cart and writes nothing. [Journal 480](../480-undoing-a-show-with-carts.md) has the options and the cost.
- **Tests.** `TestAnUndoRefundsNoCartTwice`, and `TestACartIsRefundedToAPoolThatAnUndoHasBroughtBack` for a kept mark beside a restored pool.
