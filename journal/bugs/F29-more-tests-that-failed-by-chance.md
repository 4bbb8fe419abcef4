# F29. More tests that failed by chance

**Found by** a model that listed the known bugs, as K53 to K58. The three failing seeds of K59 are mended, as K9, K13 and K49.

**Method.** A process of the highest priority took the tests' cores in bursts of up to 500 or 900 ms, for 25 or 40% of the time.

| Test | Failed | Cause | Change |
|---|---|---|---|
| TestBytesThatNeverArriveDoNotCountAsDelivered (K57) | 82 of 1,200, with eight copies on 300 ports | It dialled a port that it had freed, and another test's node had taken. | It dials the port of an open connection. None of 1,200 failed. |
| TestProxyRepliesAsANodeDoes (K54) | 7 of 8, under the race detector | One of its two servers rightly refused a late plain write. | If that comes after the whole lease, both servers are reset, and get the batch again. Every batch is still compared. |
| TestAScriptLoadedAtAProxyRunsInOrderThroughAFailover | 5 of 20 | A stall ended leases. | Such a refusal must be 400 ms old and have no effect, and the script is sent again. |
| TestStockClientsBehindAProxyNoticeNoFault (K54) | 1 of 6 | The same. | None to its checks. It is now among the large tests, for which CI awaits a quiet machine. |

**As strict again.** Since [journal 200](../200-tests-on-real-nodes-under-load.md), the tests of a pipeline's order demand only one failover without a late write.
TestNoFailoverMakesAPipelinesWriteLate runs their scenarios, and that of the scripts, among the large tests, and allows no late write in any round.
That at once showed [a regression](spared-1-a-frozen-new-leader-outlasts-the-leases.md). TestAlternatingPipelineOutlivesLeaders is not among them, and stays looser.
The judges that had been loosened for [K37](history-18-a-starved-cold-start.md) and [K38](K38-the-proxy-said-unknown-without-a-cut.md) were already strict again.
TestProxyRepliesAsANodeDoes had thrown away a whole batch's replies at a stall, and the keys so far. It now compares those before the first refusal.
TestProxyRepliesAsANodeDoesWithoutAReset, a large test, demands that one of three runs with the same seed has no reset at all.

**Unchanged.** TestChaos's run did not fail: see [K15](K15-suspicions-that-were-never-settled.md). TestAControllersQuestionsShowThatItRuns is [F20](F20-a-test-waited-for-a-former-controller.md), and TestVerdictsArePromptInASurge shows [P1](P1-late-verdicts-in-a-surge.md).
The three tests of busy leaders and TestTheTutorialsCommands (K56) are large tests, and were not run under load again.

**TestALargeWriteFromJavaEndsThoughTheProxyReadsNothing** missed its minute once, on a machine with three times as many busy threads as cores. The Java driver read its line of 16 MiB with a `Scanner`, which made the test take 8 to 31 s. With a `BufferedReader` it takes 3 to 4 s. Its limit and its load are as before.
