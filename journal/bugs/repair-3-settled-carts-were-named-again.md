# repair-3. Carts that were settled by hand were named again

**Found by** a model that tested the repair of carts. After a show was deleted, 30 of 81 settled carts were named again.

**Cause.** The guide had the operator write a part's mark without its note. Only the note tells a deleted part from a lost one.

**Fix.** At first the guide had the notes written too. Now the repair writes the note of each sold part that lacks one, to expire with the cart's others. That also covers a lock that an old gateway took.

**Test:** `TestARepairNamesEachHalfSoldCartUntilItIsSettled` follows the guide, and then deletes a show.
