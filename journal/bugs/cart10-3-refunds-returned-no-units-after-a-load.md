# cart10-3. After a load, refunds returned no units

**How it showed.** A show of 20 carts was deleted and loaded from `restore --tag`. All were then refunded, and their pools still counted the units.

**Who found it.** A model that tested the mended carts, on real processes.

**Cause.** A load wrote marks before their pools, which then looked as if they had been made anew.

**Fix and cost.** [Journal 480](../480-undoing-a-show-with-carts.md) put the marks last. Since [journal 490](../490-a-cart-names-its-pools.md), the order does not matter to this.

**Tests.** TestACartIsRefundedToAPoolThatAnUndoHasBroughtBack and TestAnUndoKeepsAPoolApartFromAnEarlierOne. The model's script passes, also if only the pool is loaded, and with nodes of b01ab46a.
