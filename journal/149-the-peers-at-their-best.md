# The peers at their best

**The problem.** We compared Verdict with etcd, which is 30 times slower, and not with the Valkey cluster that a ticket seller would really use.
`compare/` had 4,900 lines, mostly for scenarios that `verdict bench` and `verdict accept` now cover. [The results](../results/peers.md).

**What we learned.** We expected a sync and a `WAIT` for every write to leave Valkey far behind. With batches it reaches two thirds of Verdict's rate, for less CPU an operation.
On four cores shared with the generator it was twice as fast: 443,000 to 492,000 a second, against 202,000 to 238,000 (single runs on a busy machine).
It answers a read from one process, and keeps three copies and no request IDs. With five copies it did 147,000 operations a core-second, against Verdict's 157,000.
After a freeze, Verdict and a tuned etcd both wait for about 20 ms of silence, so neither leads by much.

## The design

Every store runs on five network namespaces, and a fault strikes one of those with all its servers. So there is one implementation of each fault, and no proxy that must understand a store's protocol.
A trial is a process of its own with one fault, so nothing has to decide when a cluster has healed. Verdict is driven through its command line, which serves for the baseline too.
The judge now counts lost seats, and seats given twice, apart from other wrong answers.

## Valkey's settings

| Question | Options | Choice |
|---|---|---|
| Which wait? | `WAITAOF`: a write p99 of 1.8 s in a closed loop, and 1.3 s for a failover. `WAIT`: 89 ms and 0.3 s. | `WAIT`. `strace` shows that with `appendfsync always` a replica syncs before it sends its acknowledgement. But that message has the old synced offset, so `WAITAOF` waits for the next, up to a second later. |
| Shards, pipelines, in flight? | 10, 16, 30,000: 1.29M a second. 20, 8, 30,000: 1.05M. 20, 32, 120,000: 1.53M. 10, 64, 120,000: 1.65M. | The last, though its p99 is 0.9 s. I/O threads were not measured. |
| Node timeout? (four cores) | 20 ms: writes failed in three freezes of three. 50 ms: 296 to 1,156 ms in seven faults; one lost a seat, and in another both replicas won an election. 100 ms: 248 to 406 ms in eleven, nothing wrong. 1 s: 1.5 to 2 s. | 100 ms for faults, and 5 s for the peak, to spare it gossip. |
| Copies? | Three: 1.67M a second. Five: 1.60M, and failovers of 275 to 453 ms. | Three, as a seller would. |
| Which client? (argued) | A library, or our own with one wait for a batch. | Our own. It also learns of a new primary within 10 ms, and needs no deadline. |

Argued, not measured: the log is never rewritten, the backlog has 64 MB, a replica may always stand for election, and other shards serve while one is down.

Our first tuning at full size gave nothing. With 20 shards the cluster never formed, because we had given only the primaries an epoch.

## The others' settings

Single runs on the quiet machine.

| | Options | Choice |
|---|---|---|
| etcd, in flight | 1,024: 56,000 a second. 4,096: 71,000. 16,384: 64,000, with failures. | 4,096 |
| etcd, timeout and deadline in ms | 10 and 10: kill 36, cut 33. 20 and 10: kill 36. 20 and 25: kill 50, cut 32. 10 and 25: freeze 62. 50 and 25: freeze 79. | 20 and 10; 20 is [the shortest with no needless election](32-a-fair-shot-for-etcd.md). |
| Verdict, in flight | 30,000: 2.27M. 60,000: 1.80M, or 2.43M with three copies. 120,000: 1.66M. | 30,000. Its rate falls with more, where Valkey's rises. |
| The baseline, in flight | 20,000: 885,000. 60,000: 972,000. | 60,000 |

Those faults lasted 2 s. The published ones last 1 s, to save time, and etcd's cuts then took 148 to 176 ms. It had a backlog at the end of each such trial, so the slow writes may follow the healing and not the cut.
We claim no lead there.

## Tests

Removed with the scenarios, charts and setup syntax that they tested: all of the old `compare_test.go`, `speed_test.go`, `generator_test.go` and `equal_setup_test.go`, and `TestEqualMeasuresBothStoresAndCanBeRedrawn`.
`TestEachStoreIsMeasuredAndJudged`, `TestTableFromLines` and `TestBadArguments` replace them. The first also demands that the judge catch a Valkey that does not wait.
`TestOnlyTheIdempotentRetryOfAHoldIsToldThatItWon` became `TestEtcdRetryGetsItsFirstResult`, without the blind retry, which is gone. `compare` no longer records Verdict's history for `verdict check`.
