# edge-7. A heal revived the writes that had waited through a cut

**Found by** a model that tested the clients and the proxy. d0d74786 has it too.

**How it showed.** A client was cut off for 4 s, and closed meanwhile. Its `DEL` waited behind scripts, and ran after the heal.

**Cause.** A cut counted against waiting writes only while it lasted.

**Fix.** The one rule of [gateway-13](gateway-13-a-stall-hid-a-hang-up.md).

**Test.** TestNoReplyRevivesALeaseOnceItsClientHasBeenOutOfSight: `cut off`.
