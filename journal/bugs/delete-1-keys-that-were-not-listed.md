# delete-1. `delete` removed keys that it had not listed

**Found by** a model that read the code. It was never released.

**The cause.** `verdict delete --match … --yes` scanned once for its listing, and again to delete. So a key that was made in between went too, even if the listing did not have its tag.
With 50 million keys, that is a minute or more in which `{gig4*` can come to match a show that is being loaded.

**The fix.** It keeps the names from its one scan, and deletes just those. That takes about 80 bytes for each key that matches.
A run without `--yes` promises nothing of the next, which makes its own listing.

Deleting 20,000 keys beside 1.5 million took 5.3, 5.6 and 7.2 s before, and 3.7, 4.0 and 4.0 s now, in turn on three busy cores. The default rate accounts for 2 s of each.

**Test.** TestDeleteSparesKeysThatItHasNotListed.
