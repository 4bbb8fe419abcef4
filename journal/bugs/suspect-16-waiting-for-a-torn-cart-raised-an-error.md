# suspect-16. Waiting for a torn cart raised an error

**Found by** a model that tried suspected losses on real processes.

**How it showed.** `wait_cart` raised `Refused` where `confirm_cart` said `pending`.

**Cause.** Only the calls that begin a cart mapped `TORN`.

**Fix.** The wait does, in Python, Node and Java.

**Cost.** None.

**Test.** TestClientsOfAllLanguagesWorkTogether, for a cart of which one show was deleted. Since [shop-2](shop-2-a-deleted-cart-was-called-void.md), that test first expects a refusal. It then deletes the record's note too, and makes all its earlier checks.
