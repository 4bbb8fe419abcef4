# late10-6. A close behind many small commands

**Found by** a model that tested the fixes of late writes. A client closed while its machine still had 200 commands to send over a slow link, and its first write ran 1.5 s later.

**Cause.** Input that flows renews a lease, and the close comes only behind it. Until then, a client that still waits sends the very same packets, so a server can only refuse both or neither. [Journal 496](../496-late-writes-that-remain.md#a-close-behind-many-small-commands) says why it refuses neither.

**Expected to fail:** TestSmallCommandsThatAreStillArrivingRenewNoEarlierLease
