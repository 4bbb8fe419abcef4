# history-18. A starved cold start waits for the grace period again and again

**Expected to fail:** TestAStallAfterAColdElectionCostsNoSecondGracePeriod.

**Found by** a model that checked records of clients' requests against the promises. It is also K27 and K37.

**How it showed.** All five nodes rebooted, and one stayed away. The rest shared a core with two busy loops. Most verdicts were late, the last 9.9 s after an election. In one of two runs, nodes said `unknown` nine times with no cut. In a further run, a node was not ready after 60 s. See also [journal 200](../200-tests-on-real-nodes-under-load.md) and [journal 202](../202-power-cuts-that-reach-the-drive.md).

**Cause.** The new leader hears no majority in time, and gives up before the voters have rejoined. The next election waits for the whole grace period again. That was not traced on real processes.

**Not mended.** Counting the grace period across terms would need a change to the proof, and was not tried.

**The test** stalls the other voters for three timeouts, just after the election. The verdict then takes a further grace period.
**No test shows the `unknown` (K37).** The simulator starves a node by pausing it, and a frozen node may count as cut off.
