# edge-5. On a Unix socket, a half-closed client was there for ever

**Found by** a model that tested the clients and the proxy. d0d74786 has it too.

**How it showed.** ioredis timed out and called `disconnect()`, which closes the sending half. Its `DEL` undid 20 sales of 20.

**Cause.** The time of the last reply came from TCP, and was zero for any other socket. The process now keeps that time itself.

**Fix.** The one rule of [gateway-13](gateway-13-a-stall-hid-a-hang-up.md).

**Test.** TestNoReplyRevivesALeaseOnceItsClientHasBeenOutOfSight: `unix half`.
