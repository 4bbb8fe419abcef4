# cart10-2. After a load, a refund oversold a later pool again

**How it showed.** As in [cart-4](cart-4-a-refund-oversold-a-later-pool.md), 12 of 10 were sold, once the show had been loaded from `restore --tag`, or the cart's mark had been given an `EXPIRE`.

**Who found it.** A model that tested the mended carts, on real processes.

**Cause.** A pool passed for the cart's if it was older than the mark, and both of those give the mark a new version.

**Fix and cost.** [Journal 490](../490-a-cart-names-its-pools.md).

**Tests.** TestANewVersionOfAMarkGivesNoUnitsToALaterPool, TestAnOldGatewaysScriptReturnsUnitsOnlyToTheirPool, TestAnUndoKeepsAPoolApartFromAnEarlierOne and TestAnUndoOfAMarkGivesNoUnitsToALaterPool fail without the fix. The model's script passes in both modes.
