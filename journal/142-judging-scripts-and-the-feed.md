# 142. Judging scripts and the feed, and the bars of a whole sale

## The problem

No history of `verdict chaos` had a script or a page of the feed. The simulator followed the feed only in a test of 20 seeds, which compared the final map.
That misses a gap in a key that is written again.

## Scripts

| Option | |
|---|---|
| Run the Lua in the checker | Argued. It shares no code with the server, so it would need a second interpreter. |
| **Record the calls that a script makes** | A script is then a transaction that may fail whole. Chaos sends one source, which makes the calls in its arguments. Each script increments a counter, so a second run shows. One in eight fails after it has written. |

## The feed

| Option | |
|---|---|
| Take positions from the cursors | Argued. Cursors are opaque, and only a page has one. |
| Order the changes by their versions | Argued. Only one key's versions are promised to rise, and a gap does not show. |
| **Walk the writes in the order of their positions** | Values repeat, and `$` is known only within a window, so a reader has a set of possible places. A change that leaves none is a violation. |

Twenty doctored histories are caught: seven gaps, four repeats, a swap, and eight inventions or changes before their time. So are a script that ran twice (two ways), half of one, and a failed one that left a write.
Two bugs planted in the feed are caught by each of the first seven seeds. One chaos run with 31 kinds of fault judged 5,770 scripts and 25,135 changes, and 200 seeds 8,836 changes. Nothing was wrong.

Not judged: `SCANV`; `BLOCK` (chaos polls); whether a `TRIMMED` was needed; and more than the versions of a pool, or of a key with a write that has no position.

## The bars, measured again

Nodes and clients shared four cores of a fully loaded machine.

| Bar | | Figure |
|---|---|---|
| Four stock clients, 20 kills, freezes and cuts each | met | No error in 226,000 calls; the slowest 224 to 226 ms, the Go client's 224. One run. |
| 200 buyers, one write for each request | met | `TestBuyersSellOutAPool`, `TestBuyersSellOutTheBestSeatsByScript` |
| 100,000 `RESERVE`s a second on one pool | met in three runs of four | 110,523; 97,883; 102,111; 121,892, with five replicas on those cores. The profile is flat: no function has over 6% of the nodes' time. |
| 50,000 scripts a second in one group | met | 100,921; 84,424; 100,284 |
| Sold plus held under faults | met | 18,496 operations on pools in that chaos run |
| Fuzzers | met | Those of scripts, pools' words, transactions and cursors ran 8 s each, and found nothing. |
| The five libraries | met | `TestLockAndRateLimitLibraries` |
| A map equals `MGET`; an exporter killed 20 times | met | their tests in `e2e/feed_test.go` |
| Changes within 50 ms at p99 | missed | [journal 144](144-the-feeds-share.md) |
| An idle group's expiries within 250 ms | met | at most 21 ms in three runs |
| A section among 20 million keys | about equal | 283 µs, and 217 among 20,000, in one run; [journal 115](115-a-live-seat-map.md) had 215 and 327 |
| `flash-sale` pays at most 5% | met | 2.1% of the nodes' samples in one profile: tags 0.9, feed 0.9, expiries 0.3; pools and scripts had none. A profile does not show what they evict from caches. |
| A key pays at most 16 bytes | met | 10.9 to 12.3 |

While a million keys of 384 bytes were loaded, the feed had 3.7% of the nodes' samples and the index of tags 5.7%.

Other libraries were tried once, at a node and through the proxy:

| | |
|---|---|
| Work | redlock 5, @sesamecare-oss/redlock, ioredis-lock, redis-semaphore's `Mutex`, rate-limit-redis, @fastify/rate-limit, ulule/limiter, throttled, Python limits' two fixed windows; rueidislock with `DisableCache` |
| Need sorted sets, lists or pub/sub, and get an error | redis-semaphore's `Semaphore`, ratelimiter, async-ratelimiter, limits' moving window, portalocker |
| Not tried | redis-lock rejects node-redis 6 by itself; httprate-redis could not be downloaded |

## Tests that changed

None was removed or loosened. `TestChaos` and the rolling upgrade have an eighth kind of section and a reader in each, and expect two more checks.
`TestSeeds` has a fifth script, `feed`, so that the runs of the other four stay as they were.
