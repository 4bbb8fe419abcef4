# S24. A write waited while a free segment was read

**How it showed.** Found by a model that did not write the change, while trying to break [S22](S22-a-bad-sector-was-reused.md)'s fix.
A log that had once been large restarted with large free segments, and now filled small ones. On a simulated disk that reads 125 MB a second, one write waited for 514 ms. That is long enough to count as a stalled disk.

**Cause.** S22's fix read a whole free segment before its reuse. The writer needed the next segment long before that ended.

**Fix.** A free segment that this process has neither read nor written is removed, and a new file is made. Nothing is read.

**Cost.** After a start, those segments are made anew, as when a log first grows. Speed was not measured. No format changes.

**Tests.** TestNoWriteWaitsForAFreeSegmentToBeRead fails without the fix. S22's test is unchanged, and passes. No real slow disk was tried.

**Tested** by a model that did not write the fix: the change was read, and [S22](S22-a-bad-sector-was-reused.md)'s case passed on real nodes with it. No slow disk was tried, and no wait was measured.
