# ward-1. The repair sold a refunded cart's holds

**Found by** a model that tested the change 39883bf5, with a real lossy recovery. No release had it.

**How it showed.** A cart of seats X and Y and two units was sold and refunded. X's group went back to the lock, and Y's to the hold. The repair sold both seats, without the units, and did not name the cart.
Y's next buyer was named, and the manual's steps would have cancelled his paid cart.

**Cause.** To leave fewer [half-sold carts](guards-7-a-restore-left-half-carts.md), the repair sold a part that still had its holds, if a part with a seat was left that would show a refund. But that part can have lost the refund too.

**Fix.** The change is undone, and such a cart is named again. Demanding a sold seat, and not a lock, would only make this rarer: that seat's group can have gone back as well, or only Y was refunded.

**Cost.** The operator settles these carts, though most are simply paid.

**Test.** TestARepairSellsNoHoldOfARefundedCart.
