# suspect-6. A backup's file was restored beside its serving cluster

**Found by** a model that tried suspected losses on real processes.

**How it showed.** The restore exited with 0, and both clusters sold one seat.

**Cause.** Only an archive had the nodes' addresses.

**Fix.** A backup's header has them too, and every restore makes the same check. A salvage needs none, since it has ended its cluster.

**Limit.** The backups of earlier releases have no addresses.

**Cost.** A drill needs `--beside-old`.

**Tests.** TestNothingIsRestoredBesideItsCluster.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
