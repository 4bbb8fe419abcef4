# marks-1. Any value passed for the mark of a sale

**Found by** a model that tried carts on keys of other types. No release has it.

**How it showed.** The seller had a hash, or some text, at `{tag}/cart:NAME`. `CART WAIT` then said `sold` as soon as the cart had begun, even if it had no hold and ended as `void`. The Go client reads the same way.

    HSET {gig}/cart:x seats 2
    CART CONFIRM x {gig}1 seat
    CART WAIT x 1000

**Cause.** A cart is sold once all its marks say so. The code asked instead that none is absent, locked, void or refunded.

**Fix.** It asks that each says `sold`.

**Tests.** TestAnotherValueDoesNotPassForTheMarkOfASale, and two rows of TestAWatchBelievesOnlyWhatThePartsBearOut.
