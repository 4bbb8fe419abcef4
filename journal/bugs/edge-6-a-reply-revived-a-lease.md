# edge-6. One reply revived a lease that had ended

**Found by** a model that tested the clients and the proxy. d0d74786 has it too.

**How it showed.** As in edge-5, over TCP, with some reads between the slow command and the `DEL`. It undid 30 sales of 30.

**Cause.** Only the latest reply counted, whatever gap came before it.

**Fix.** The one rule of [gateway-13](gateway-13-a-stall-hid-a-hang-up.md).

**Test.** TestNoReplyRevivesALeaseOnceItsClientHasBeenOutOfSight: `tcp half`.
