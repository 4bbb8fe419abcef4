# cart-3. After a refund, commands waited for an earlier CART WAIT

**Found by** a model that tested carts.

**How it showed.** A release ran 5 s late, behind two waits and a refund.

**Cause.** To keep behind the refund, the second wait let all earlier commands finish, the first wait among them.

**Fix.** It waits only for the commands on its own cart's record.

**Cost.** None.

**Test.** TestACartsWaitBehindARefundHoldsUpNoLaterCommand.
