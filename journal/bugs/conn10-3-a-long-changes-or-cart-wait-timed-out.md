# conn10-3. A long `CHANGES` or `CART WAIT` timed out with no fault

**Found by** a model that tested the packages.

**How it showed.** `read` of either, with a wait of 8 s, raised `Unavailable` after 5 s. In asyncio a short wait for the same cart failed with it.

**Cause.** [shop-3](shop-3-a-blocking-command-ended-as-unknown-with-no-fault.md) left both out, since the packages' own calls keep them within the timeout. A caller of `read` need not.

**Fix.** A wait that is longer than the package's own is added to the timeout, in Python, Node and Java, and gets a connection to itself. The package's own calls end when they did.

**Cost.** One connection for each such `CART WAIT`.

**Test.** TestThePackagesAllowForTheTimeThatACommandBlocks.
