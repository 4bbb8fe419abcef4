# history-12. Verdicts are late with large values pending

**Expected to fail:** TestVerdictsArePromptWithLargeValuesPending.

**Found by** a model that checked records of clients' requests against the promises. It is also K34.

**How it showed.** The leader was paused with 100 values of 1 MiB pending, on unlimited links. In two runs, about a quarter of the verdicts were late, the last after 1,088 ms. The Go client's were in time. That is far below the 100,000 writes that the guarantees exempt.

**Cause.** Not traced. Probably that of [history-13](history-13-late-verdicts-with-many-holds-pending.md).

**Not mended.** After the fix of [history-9](history-9-verdicts-waited-behind-scripts.md), the finder's script had 62 late verdicts of 203, the last after 1,379 ms. That was one run on five cores, where the finder had eight.

**The test** has 24 such values, on links of 125 Mbit/s with one queue. A verdict takes 680 ms; with values of 1 kB, none is late. So it shows a shortage of bandwidth, where the first case had none.
A simpler test on real processes, with one value on each of 100 connections, had no late verdict in five runs, and was dropped.
