# suspect-13. With an archiver's slow clock, `--until` restored the mistake

**Found by** a model that tried suspected losses on real processes.

**How it showed.** With a clock 30 s slow, a restore to 2 s before a `DEL` lacked the seat.

**Cause.** That of [suspect-12](suspect-12-a-fast-clock-pruned-the-history.md).

**Fix.** The same. If both clocks seem right, a cut's two dates hold by either.

**Cost.** None beyond that.

**Tests.** TestCutsAreDatedAndPrunedByTheClustersTime.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
