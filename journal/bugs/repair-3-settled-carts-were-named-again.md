# repair-3. Carts that were settled by hand were named again

**Found by** a model that tested the repair of carts. After a show was deleted, 30 of 81 settled carts were named again.

**Cause.** The guide had the operator write a part's mark without its note. Only the note tells a deleted part from a lost one.

**Fix.** The guide has the notes written too. The repair itself still writes none, so by reading, a lock that an old gateway took can give the same false alarm once the repair has sold it.

**Test:** `TestARepairNamesEachHalfSoldCartUntilItIsSettled` follows the guide, and then deletes a show.
