# 108. The rest of Redis's string, expiry and key commands

## The problem

Verdict reported Redis 7.2 and lacked some twenty of its commands on strings and keys. Two of ten lock and rate-limit libraries need `TIME` or `MSETNX`, besides scripts.
`redis-cli --bigkeys` failed, `--stat` printed nonsense, `--cluster info` counted 438 keys where there were 146, and redis_exporter reported none.
`CLUSTER INFO` said `ok` with two nodes of three dead.

## Decisions

| Question | Choice | What else was considered |
|---|---|---|
| Which form? | `UNLINK`, `MSETNX`, `DELEX`, `SET … IFNE` and `TOUCH` are compact, and needed one new condition in all. The rest are a row and a function. `SET` and `EXPIRE` turn general only with a new option. | Making `SET` general always. That changes its hash, and an ID must survive the upgrade. |
| A Unix deadline | The evaluator subtracts the entry's group time, once, and stores a reading of the stopwatch. | Converting at the node that is asked: each resend would have other bytes, and get `IDREUSED`. Storing the Unix time: a clock that steps forward would end holds. |
| `EXPIRETIME` | It converts back by the last entry's two clocks, so it can differ from what was given by their drift. | Keeping the given time too: 8 bytes for every key. |
| Floats | `big.Float` with 64 bits of mantissa, as Redis has on x86-64. | `float64` gives 0.30000000000000004 for 0.1 + 0.2, where Redis gives 0.3. |
| `INCREX` | One path for integers and floats: that mantissa holds the sum of any two 64-bit integers. | Two paths, as in Redis. |
| Releases without room | A general write may have a function for its worth. `GETDEL` and `SET … IFEQ` have one. | Judging by the effects that evaluation gives. A worth must never rise, and effects change with the state. For the same reason `EXPIREAT` is never a release: its time may pass. |
| `INFO`'s keys | Those of the groups that the node leads, so that an exporter for each node adds up. It asks the node at most every 50 ms, since ioredis sends `INFO` on every connection. | The whole cluster's count, as `DBSIZE` gives. Dashboards sum over nodes. |
| `cluster_state` | `fail` if most slots have no leader. `cluster_slots_fail` is exact. | `fail` for any group in an election. ioredis does not connect while it reads that. |
| `redis-cli --cluster info` | It sends each node `CLUSTER NODES` and then `DBSIZE`. Such a connection gets the count of the slots that it was just told are that node's. | The error that libraries get, which makes the tool stop. |

A time to live may now be 2⁶² ms, so JavaScript's largest safe integer is taken.

## How it was checked

`TestRepliesAreThoseOfRedis` and `TestTransactionsReplyAsInRedis` draw the new commands too, and compare every reply and error with redis-server 7.0.15.
That release has no `INCREX`, `DELEX` or `IFNE`. Their replies follow the documents of Redis 8.8 and Valkey 9.2, and their error texts were compared with nothing.
redis_exporter 1.45 was run once: it showed the node's keys, expiring keys, memory, commands and cluster state, and logged that there is no `LATENCY`.

## Wrong guesses

- **That a `SET` with a deadline in the past would compare equal.** Redis 7.0 stores the key, and counts it in `DBSIZE` until it is touched. Verdict deletes it. That case has a test of its own.
- **That `GETEX` could skip a deadline that does not change.** In Redis it fails a watch all the same. This was found by reading.

## Left out

`KEYS`, `RANDOMKEY`, `DUMP`, `RESTORE`, `OBJECT`, `LCS`, the bit commands, digests (`IFDEQ`), hexadecimal floats, and `TIME` inside `MULTI`. `INCREX … BYFLOAT` replies with strings in RESP3 too.

## Tests that changed

None was removed or renamed.

| Test | Change | Where its scenario lives |
|---|---|---|
| `TestBadCommandsReachNoGroup`, `TestRefusedCommandAbortsTheTransaction`, `TestTransactionsOfStockClients` (ioredis and redis-py) | Their example of an option that Verdict lacks was `SET … GET` or `EXPIRE … NX`. It is now `IFDEQ` or `IFDNE`. | The same tests. |
| `TestNewerOptionsOfSetAbortTheTransaction` | It no longer lists `IFNE`, which works. | The same test for the other two; `TestCommandsOfLaterRedisReleases` for `IFNE`. |
| `TestAClientThatMayAddUpSizesGetsAnError` | `CLUSTER SHARDS` has taken the place of `CLUSTER NODES`, after which `DBSIZE` is no longer an error. | `TestRedisToolsAreToldTheTruth` requires that the sum is then right. |
| `TestRepliesAreThoseOfRedis`, `TestTransactionsReplyAsInRedis`, `TestProxyRepliesAsANodeDoes`, `TestATransactionDoesWhatItsCommandsWouldOneByOne`, `TestALatePlainWriteDoesNotOutliveAFreeze` | They send the new commands too. The first has three times the rounds and the second twice, so that the old commands are drawn as often. | The same tests. |
| `TestTheCoreHasNoIOClocksOrGoroutines` | It allows four names of `math/big`, which is arithmetic alone. | The same test. |
