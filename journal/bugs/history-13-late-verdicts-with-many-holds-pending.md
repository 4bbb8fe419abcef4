# history-13. Verdicts are late with 20,000 holds pending on full links

**Expected to fail:** TestVerdictsArePromptWithManyHoldsPendingOnFullLinks.

**Found by** a model that checked records of clients' requests against the promises. It is also K24.

**How it showed.** The leader was paused with 20,000 holds of 384 bytes pending, on links of 500 Mbit/s. In two runs, 10% and 16% of the verdicts were late, the last after 525 ms. With 200 holds, none was. See [journal 197](../197-the-hottest-group-behind-a-slow-network.md) for the same on separate machines.

**Cause.** Not traced. It seems that more is forwarded to the new leader than its links can replicate in the time, and that answers wait behind it.

**Not mended.** The fix of [history-9](history-9-verdicts-waited-behind-scripts.md) lets a leader cancel what waits in its queue, and the test still fails with it. So does the finder's script: 31,199 of 115,803 verdicts were late, the last after 694 ms. That was one run on five cores, where the finder had eight.

**The test** needs narrower links, of 80 Mbit/s with one queue, since the simulator charges no processor time for a write. A verdict then takes 460 ms. At 125 Mbit/s, none was late in two timings.
