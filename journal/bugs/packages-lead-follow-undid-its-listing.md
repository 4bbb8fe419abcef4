# A lead of the packages' tester. `follow` could show a sold seat as free for a moment

**Who found it.** A model that tested the client packages, by reading.

**How it showed.** Only against a scripted proxy. A seat was sold in the first map, and free in the second.

**Cause.** A listing of over 1,000 keys has several pages, and its cursor is the first page's. The changes after it can be older than a later page, and were applied over that.

**Fix.** All four clients skip a change whose version is below the one that the key was listed with. **Cost:** a version for each listed key.

**Tests.** TestFollowDoesNotUndoItsListingWithOlderChanges fails without the fix, in Python, Node and Java. TestAChangeFromBeforeAKeyWasListedIsSkipped checks Go.
