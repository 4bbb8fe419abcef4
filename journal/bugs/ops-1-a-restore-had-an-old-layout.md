# ops-1. A restore had an old number of replicas, and an old zone

**Found by** a model that tested the operator's tools.

**How it showed.** After `config set replicas 5` and `prefer z4`, a later cut was restored with 3 and z0.

**Cause.** Only a base had them.

**Fix.** Each survey gives them, and each segment has them. A restore takes them, and the settings, from the segment that completed its cut.

**Cost.** A few bytes a segment.

**Tests.** TestARestoreHasTheLayoutOfItsCut.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
