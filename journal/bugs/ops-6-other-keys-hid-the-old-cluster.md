# ops-6. Other keys hid the old cluster from a restore

**Found by** a model that tested the operator's tools.

**How it showed.** With an authority and users of its own, a new cluster was founded while the old one served.

**Cause.** A failed handshake or login counted as a stopped node.

**Fix.** An old address passes only if it takes no connection, or shows that it is an empty node or another cluster's. The addresses at the archive's end are tried too.

**Cost.** If some other service has an old address, the restore needs `--beside-old`.

**Tests.** TestNothingIsRestoredBesideItsCluster.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
