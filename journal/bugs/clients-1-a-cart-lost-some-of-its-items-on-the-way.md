# clients-1. A cart lost some of its items on the way

**Found by** two models that read the clients.

**How it showed.** Node's `confirmCart` sold a cart without its units, if they were a `Map`. In Go, a seat named `data` became the cart's data.

**Cause.** `Object.entries` of a `Map` is empty. Go sent `DATA` only if there was some.

**Fix.** Node takes a `Map`, and one seat as a string. Go always sends `DATA`, as Python and Java did.

**Cost.** None.

**Test.** The table of conformance. Node's driver gives a `Map` for each odd number of pools.
