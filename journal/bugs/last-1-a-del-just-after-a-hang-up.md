# last-1. A `DEL` behind a block can still run 100 ms after its client has gone

Open, and without a marked test.

**Found by** a model that tested the fix of [dates-3](dates-3-a-hang-up-behind-input.md).

**How it shows.** As in dates-3. A sale that was made 10 to 90 ms after the close was undone in 24 tries of 24, and a later one in none of 18.

**Cause, by reading.** The block ends at the reader's next look, after 100 ms. The `DEL` then runs within its first lease, before the reset has come.

**Left to try.** Hold the writes behind such a block until its reply has been acknowledged.
