# conn10-4. The guide said that a write that has lost changes nothing

**Found by** a model that compared `won` with the keys before and after some 1,000 writes.

**How it showed.** With `won` false, `INCREX … BYINT 0` created its key, and `BITFIELD … OVERFLOW FAIL` created or padded one. `XREADGROUP`, `XCLAIM` and `XAUTOCLAIM` created a consumer, and the last two dropped the pending entry of a deleted message.

**Cause.** The sentence was false. `won` is right: the caller has got no unit, field or message, and true would have a worker or a shop go on as if it had.

**Fix.** The guide names these side effects. No write on seats or pools has one.

**Cost.** None.

**Test.** None is new, since no code has changed.
