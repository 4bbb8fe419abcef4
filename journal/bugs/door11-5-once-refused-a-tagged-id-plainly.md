# door11-5. `ONCE id{tag}` got a plain `ERR`, though its write had committed

**Found by** a model that tested the packages and adapters.

**How it showed.** The word after `UNKNOWN` was sent back with `ONCE`. The reply was `ERR`, which says that nothing has run.

**Cause.** `ONCE` took the word for a malformed ID.

**Fix.** It answers `COPYREFUSED`, which speaks of that copy alone, and points to `REQ` and `CANCEL`. It has no cost.

**Test.** TestTheWordForAWriteInDoubtBehindATagLeadsToItsGroupAtANode.
