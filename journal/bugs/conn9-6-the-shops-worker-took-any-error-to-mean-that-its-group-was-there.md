# conn9-6. The shop's worker took any error to mean that its group was there

**Found by** a model that tested the newer clients and the example shop.

**How it showed.** Started while memory was full, it never charged for a cart.

**Cause.** It created the group once, and ignored the error.

**Fix.** It creates the group again after any failure.

**Cost.** None.

**Test.** TestTheShopsWorkerCreatesItsGroupOnceItCan.
