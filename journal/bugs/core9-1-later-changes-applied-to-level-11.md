# core9-1. Later changes applied to entries of level 11

Also core9-2 and ops9-1.

**Found by** models that tested the core and the operator's tools, in work that was never released. In an upgrade from b01ab46a, a script that used `cmsgpack` sold a seat at the new nodes and failed at the old. An outbox's large ID was refused only by the new.

**The cause.** Both were written while level 11 was open, and named no level of their own.

**The fix.** Both need level 12.

**Test.** TestAnEntryOfLevel11DoesWhatItsReleaseDid.
