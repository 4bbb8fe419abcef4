# field-5. A doubled slash caused endless copies, and cuts that could not be found

**Found by** a model that tried other projects' reported bugs.

**How it showed.** With `s3://sale/backups//show` on SeaweedFS, there were 45 copies in 15 s. `status` showed fresh cuts, and `--verify` found none.

**Cause.** That store cleans the names of uploads, and not of listings. A file that a listing lacked counted as lost, and the next base began at once.

**Fix.** Such a place is refused. A file is lost only if a request by its name says so, and every reader asks by name for the segments after the listed ones. So a listing may lag. An archiver exits if a minute's segments are in no listing, and waits twice as long after each loss.

**Cost.** One more request for each listing.

**Tests.** TestAStoreThatListsNothingCausesNoEndlessCopies, TestCutsGoOnAfterAnyFaultsOfTheStore.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
