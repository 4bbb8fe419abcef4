# last-1. A `DEL` behind a block could still run 100 ms after its client had gone

**Found by** a model that tested the fix of [dates-3](dates-3-a-hang-up-behind-input.md).

**How it showed.** As in dates-3. A sale that was made 10 to 90 ms after the close was undone in 24 tries of 24, and a later one in none of 18.

**Cause.** The hang-up waits behind input in the client's machine, and only a reply draws the reset. The `DEL` ran as soon as the block had ended, within its first lease, and before that reply had left.

**Fix.** The first plain write after a block waits until the client's machine has acknowledged the replies so far, or has reset the connection (`awaitSignOfClient`). That holds however the block ended, so a short `BLOCK 90` is covered too.
The wait ends after 600 ms: a client that leaves replies unread hides no hang-up, since its close is a reset. The finder's script now undoes 0 sales of 84.

**Cost.** A plain write that is pipelined behind a block can wait 100 ms more. One that is sent after the block's reply carries the acknowledgement itself.

**Test.** TestAWriteBehindABlockWaitsForASignOfItsClient fails without the fix.
