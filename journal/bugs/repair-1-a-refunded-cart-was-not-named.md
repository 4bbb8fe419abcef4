# repair-1. A refunded cart that was open again was not named

**Found by** a model that tested the repair of carts. A lossy recovery took a sold and refunded cart's record back to `open`, and one part back to its lock. `recover` named nothing, and `finish_carts` then sold that part alone.

**Cause.** `isTorn` left an open cart with sold and locked parts to the gateways, so the check for a refund never ran.

**Fix.** That state counts as torn. Its locks are sold, as a gateway would, unless a seat was refunded. Then the cart is named, and the command fails.

That still let `finish_carts` sell the lock, unless the operator came first. So the repair also closes the record, and a repeated call [then fails at the lock](guards-7-a-restore-left-half-carts.md).
A gateway that comes before the repair sells the lock. The cart is then as if just the refund of that part had been lost.

**Cost.** A repair during a sale can list as sold a cart that its gateway was about to finish.

**Test:** `TestARepairNamesARefundedCartThatIsOpenAgain`.
