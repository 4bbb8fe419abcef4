# suspect-12. An archiver's fast clock pruned the history

**Found by** a model that tried suspected losses on real processes.

**How it showed.** Ten seconds with a clock three days fast removed all earlier bases. Later, `--until` chose a cut 15 s too early.

**Cause.** Cuts were dated, and files pruned, by the archiver's wall clock.

**Fix.** Each leader gives what a majority of its group's clocks show, and the archiver takes the median. A file goes only if it is old by that time and by the archiver's own. A wrong clock is logged.

**Cost.** One number in each leader's answer, from level 12 on. Until `finalize`, the archiver still goes by its own clock. One whose clock is slow keeps more than `--keep`.

**Tests.** TestCutsAreDatedAndPrunedByTheClustersTime.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
