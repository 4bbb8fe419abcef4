# wire-11. A write behind a blocked read ran after its client had left

**Found by** a model that tested the clients and adapters.

**How it showed.** ioredis sent `DEL` behind `XREAD BLOCK`, and disconnected. If the block ended within 100 ms, the `DEL` ran and undid a sale: 5 to 9 times of 20.

**Cause.** The reader looks for the end of the input every 100 ms. After the block it asked the kernel, but took a half-close for a client that waits.

**Fix.** After a block, an input that has ended makes the next writes late, whether or not the reader had noticed.

**Cost.** One system call, for the first write after a block.

**Test.** TestAWriteBehindABlockIsLateIfItsClientHasJustLeft.
