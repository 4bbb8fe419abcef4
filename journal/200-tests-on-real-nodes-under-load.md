# 200. The tests on real nodes, under load

**The problem.** A change lands only if one unattended run of `.ci/run` passes, on a host that is sometimes noisy.
Tests of `e2e` and `internal/server` had failed on loaded machines, and not every failure had been read.

**The method.** Two to four suites ran at once on six cores, plain and under the race detector. Some ran beside six to nine busy loops.
For others, a process of the highest priority took each core for a quarter of the time, in bursts of up to 150, 350 or 500 ms. Every failure was read.

## Four faults of the product

### Late plain writes undid a sale

TestALatePlainWriteDoesNotOutliveACut failed with 17 late writes, in the case where only the client is cut off and hangs up.
The node [waits for that hang-up](77-a-lease-for-each-plain-write.md) for 1.25 of the least round trip, and at most 1 ms more. That left 3.5 ms for jitter on the test's trip of 10 ms.
A real network has more just after a cut, when all connections resend.

| Wait | At a trip of 0.1, 1, 10 and 80 ms | Trials with a late write, side by side under load |
|---|---|---|
| 1.25 trips, and four more up to 1 ms | 0.5, 2.3, 13.5, 101 ms | 25 of 45 |
| **The same, up to 40 ms** | 0.5, 5.3, 52.5, 140 ms | 0 of 45 |
| The wait of large writes, for all | 1.2, 9, 81, 261 ms | Not built: it doubles the wait on a near network too. |
| A real round trip, by a probe of TCP | | Not built: Linux sends one only after a second, or with privileges. |

The waits are computed. Only the first plain write after 400 ms of silence on a connection pays them. The test is unchanged.
The limit of the design stays: a hang-up can come later than any wait.

### Reads of many small keys deposed each leader in turn

In TestAHotGroupsReadsSpreadAndStayCurrent, under the race detector and beside busy loops, the hot group reached term 137 in two minutes, and the test timed out.
A turn's budget for reads counted only the answers' bytes. So 500 `MGET`s of 200 small keys were answered in one turn, and each successor got the same backlog.
Each key now counts as 128 bytes too. In a new story of the simulator, one turn had answered all 96 reads of 1,000 absent keys, and now none answers half.
The test has not failed since, but was not compared in turn under equal load. The cost in speed was not measured.

### An operator's change did not wait for an election

`pause`, `move`, `config set` and others ended at the first refused read of the placement group, after 350 ms. They now wait for up to 5 s, which is half of their default `--timeout`.
A write of the map that certainly was not applied is made again. One that is `unknown` is still reported so. The controller does not wait, since its reports would grow old.
The price is that a change fails 5 s later in a real outage.

### `recover` gave up if a survey met an ordinary election

Three tests got "needs the placement group" or "still changing", while leaders moved away from starved nodes.
A survey is now repeated, for up to 5 s, while some leaderless group has a trusted majority. The recovery still acts on the last survey at once.

## Tests that were changed

None was removed or skipped. These changes await an independent check.

| Test | What it demanded that is not promised | Now |
|---|---|---|
| `recoverWithoutLoss`, in the tests of `power_cut_test.go` | No election in the moment after `recover`. That failed two tests in an earlier log. TestEmptyNodeAtTheOldAddress… uses it too; its failure's output is lost, and it passed 25 runs here. | Each group has a leader, or logged its election before `recover` returned. |
| Eight uses of the text of `status`, in `config_test.go`, `leaders_test.go`, `out_of_memory_test.go`, `outage_test.go` and `serve_test.go` | No election at that moment. None failed here. | The same text, of the first `status` that succeeds. |
| TestSleepingGroupsExpireHoldsFailOverAndCatchUp | Every node leads a group. A starved one led none for two minutes, as the known issues allow. | Groups sleep on every node that leads. The node that is paused is certainly a leader. |
| `atNodeAndProxy`, in `slowlog_test.go` | No other client: the proxy's own `EXISTS` displaced the node's only entry. | The proxy starts with its own subtest. The checks are the same. |
| TestAProxyKeepsTheOrderOfLargeWritesAndReadsInTurn | Megabytes of plain writes are never late. | A refusal must come after 400 ms, and must not show in later reads. Ten rounds must still pass without one. |
| TestProxyRepliesAsANodeDoes | The same, for its `MSET` of 4 MiB. | It is sent again only after such a refusal, which must have had no effect. |
| TestPipelineAtFollowerKeepsItsOrder, TestAlternatingPipelineOutlivesLeaders, TestProxyKeepsAPipelinesOrderThroughFailovers | Every failover takes under 400 ms, with an election timeout of 1 s. | A write may be refused only at or shortly after a wait of 400 ms, and must not show in the sums. As many replies are judged. **Looser on speed:** one failover of each test must refuse none, where all had to. |
| TestStockClientsBehindAProxyNoticeNoFault | Quick failovers on a starved machine ([202](202-power-cuts-that-reach-the-drive.md)). It never failed here. | It no longer runs beside other tests. It still accepts no refusal, since that is its subject. |
| `writers.check` | A bare majority never says `unknown`. | `CANCEL` is asked again, and its final answer is judged as before. |
| 17 plain `SET`s that only prepare a test (`conn.store`) | No stall of 400 ms. One failed. | They have an ID. |

`writers.check` had failed once, with 115 IDs that got "another answer", while three nodes of five ran and stalled for over a second. Every committed value was there.
It did not print the answers, so `unknown` is an inference. With one of those nodes paused on purpose, 8,472 `CANCEL`s got `unknown`, and each then got its first verdict again. It now prints them.

## What was left

- **TestChaos** passed all its runs here, eight of them beside busy loops and two other suites. The outputs of its two unread failures are lost.
  The one that was read had `unknown` from nodes that needed 35 s to restart. The judge does not know of starvation, and is unchanged.
- **The large tests** passed once beside other suites. In a second run, TestRunawayScriptsCauseNoElection and TestALeaderIsNotDeposedForMakingManyLargeReplies failed.
  In the three logs that were read, a busy leader that shared its cores was demoted as slow, and had not been silent. Side by side under that load, 72943cd1 and 4493839d each failed both tests twice of twice.
  Alone on six cores, they and TestALeaderIsNotDeposedForAnsweringSeatMaps passed. They need a quiet machine, for which CI waits, and are unchanged.
- **A stall of over 400 ms** still fails the tests whose subject is a plain write's reply, such as TestProxyRepliesAsANodeDoes and TestStockClientsBehindAProxyNoticeNoFault.
  Under the race detector, with bursts of up to 500 ms on overloaded cores, the first failed, and so did two of the pipelines' tests, with late writes in every failover.
- **TestTheTutorialsCommands** timed out once under the race detector, beside busy loops and four other runs: 320 replicas took 109 s to become ready.
- TestAnOldCursorIsGoodAtANewReplica and TestRetentionChangesUnderFaults are stories of the simulator, and so repeat exactly. 977ef17f had mended both ([181](181-a-third-check.md)).
