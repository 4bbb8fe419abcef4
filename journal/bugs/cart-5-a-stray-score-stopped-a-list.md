# cart-5. One `ZADD` stopped a list's carts

**How it showed.** After a `ZADD` with a high score to `{carts:N}:unfinished`, that list's carts stayed `pending` until the next election.

**Who found it.** A model that tested selling, on real processes.

**Cause.** The finisher's cursor moved to any score that it met.

**Fix.** The cursor stays at or below the group's version. It starts over whenever no cart is under way, which finds one whose score was lowered.

**Cost.** None.

**Tests.** TestAStrayScoreStopsNoCart fails without the fix, and the model's script passes.
