# instant-1. An interrupted repair hid a lock from the gateways

**Found by** a model that tested the fixes to backups and carts. No release had it.

**How it showed.** `repair-carts` got Ctrl-C while it finished a crashed gateway's cart. In 4 of 6 runs a seat stayed locked, and `finish_carts` no longer saw the cart.

**Cause.** [repair-1's fix](repair-1-a-refunded-cart-was-not-named.md) closed the record before it sold the locks.

**Fix.** It closes the record last. **Cost:** none.

**Test.** TestARepairThatFailsLeavesTheCartToTheGateways.
