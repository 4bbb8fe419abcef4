# repair-2. The guide had the operator overwrite another cart's lock

**Found by** a model that tested the repair of carts. It settled a named cart as the guide said, by setting its missing seat to `sold:NAME`. That seat had the lock of a refunded cart, and both carts then answered `sold`.

**Cause.** The guide forgot that another buyer can have the missing part. And the other cart was not named, which is [repair-1](repair-1-a-refunded-cart-was-not-named.md).

**Fix.** The guide releases refunded carts first, takes seats only with `NX` or `IFEQ`, and says what to do if that loses.

**Test:** `TestARepairNamesEachHalfSoldCartUntilItIsSettled` follows the steps for paid carts, and checks that they end whole. No test follows them for a seat that another buyer has.
