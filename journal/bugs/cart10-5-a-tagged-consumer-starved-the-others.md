# cart10-5. A frozen consumer on a tagged connection kept all others waiting

**How it showed.** It sent `XREADGROUP BLOCK 0`, later 11 MB of `GET`s, and read nothing. Three healthy consumers got none of 20 entries in 20 s.

**Who found it.** A model that tested the mended carts, on real processes.

**Cause.** [types-5](types-5-a-frozen-consumer-starved-the-others.md) judged a waiter only when it joined or parked.

**Fix.** Before a write of over 16 KiB, a tagged connection's waiters cease to stand for those behind them. One that has been woken already has those woken too.

**Cost.** Such a write visits the connection's waiters, and the next change wakes all of its waiters for that key once. That was not timed.

**Tests.** TestAWaiterWhoseRepliesPileUpLaterHoldsUpNoOther fails without the fix. In the model's script the others get 19 of 20, as in its control.
