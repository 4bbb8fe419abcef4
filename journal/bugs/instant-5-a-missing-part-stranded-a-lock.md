# instant-5. A missing part left a later part of its cart locked

**Found by** a model that tested the fixes to backups and carts. No release had it.

**How it showed.** A show was deleted with all that its tag lists, which includes the notes. A cart that was in mid-sale then kept another show's seat locked, and a sold cart said `pending`.

**Cause.** With [guards-7's fix](guards-7-a-restore-left-half-carts.md), the pass that sells stopped at a part with neither a mark nor a note.

**Fix.** It sells the other locks, closes the record, and then says `pending`.

**What stays** is that `pending`, as [the guide](../../docs/gateways.md#carts) says. The keys are exactly those that a lost part leaves, and there `sold` would be wrong.

**Test.** TestAMissingPartStrandsNoLockOfASoldCart.
