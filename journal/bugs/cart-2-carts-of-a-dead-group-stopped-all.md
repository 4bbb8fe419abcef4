# cart-2. Carts that waited for a dead group stopped all others

**How it showed.** With one group down, 60 season tickets waited in a list. A later cart of healthy groups stayed `pending` until its holds had ended.

**Who found it.** A model that tested selling, on real processes.

**Cause.** A list's runs had one budget, and began strictly in order.

**Fix.** Each group has a share of that budget, and a cart without room waits by its name alone. See [the design](../460-carts-wait-by-group.md).

**Cost.** Carts no longer begin in one order. Fewer large ones are under way at once.

**Tests.** TestCartsThatWaitForAGroupHoldUpNoOther fails without the fix, and the model's script passes.
