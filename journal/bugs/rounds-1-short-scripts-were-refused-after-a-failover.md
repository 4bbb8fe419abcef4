# rounds-1. The proxy refused short scripts after a failover

**Found by** a full test run on a busy machine.

**How it showed.** TestAScriptLoadedAtAProxyRunsInOrderThroughAFailover got `NOTAPPLIED overloaded` for script 1,040 of 3,000.

**Cause.** An entry has room for 774 of those scripts, and a batch takes up to 1,024. After any sequence that ended early, the proxy's line began again with batches of 1, 2, 4 and so on. So the pipeline took 23 rounds.
That was only slow, until the fix for [history-9](history-9-verdicts-waited-behind-scripts.md) refused the scripts that still wait 1.25 timeouts after an election.

**Fix.** If a sequence ends at a write, after several requests, the next batch may have twice as many as were performed. After a read that had no room, or a single long script, it still has one.

| Failures of that test | d0d74786 | Before the fix | After |
|---|---|---|---|
| Each sync takes 60 ms longer | 0 of 12 | 12 of 12 | 0 of 12 |
| 15 clusters on four busy cores | 3 of 40 | 10 of 40 | 3 of 40 |
| 18 clusters on three busy cores | 26 of 48 | 39 of 48 | 39 of 48 |

**What is left.** Most of the other failures are `no-leader`, which a [late write](../../docs/protocol.md#late-writes) gets. In the last row, seven were still `overloaded`. The test allows neither, so it can fail on a starved machine.

**Cost.** Up to half of such a batch is sent in vain, if the scripts are alike.

**Test.** TestAPipelineOfShortScriptsTakesFewRounds allows five rounds, and took 21 without the fix.
