# 389. The promises, checked with the new features

A model that wrote none of the product listed what the requirements and the documents promise, and held records against them. [The list](../audit/PROMISES.md) has each promise's words, and [388](388-a-redis-as-the-judge.md) the new judge.
The counts are of one run of `audit/wide.sh`, whose [results](../results/audit.md) say how starved the machine was.

## One wrong answer

It lay where `ONCE` meets an upgrade, and is mended: [level-1](bugs/level-1-a-copy-at-a-node-that-missed-finalize.md). The same model wrote that fix. The counts below are from after it.

## Truth

No case of these was broken.

| Promises | | Check, and cases |
|---|---|---|
| B1, D1 | Acknowledged writes survive | `durable` 546,248 |
| B2, B14, B15, B19 | Reads are linearizable | `linearizable` 3,125,696; `deposed-reads` 72,945 |
| B3, B4, D5, D8 | Three answers, and one position | `three-answers` 1,798,520; `positions` 1,727,325; `same-answer` 309,860 |
| B5, D3, D4, D10 | `not-applied` is never wrong | `not-applied` 119,875; `go-not-applied` 28,625; `cancelled` 49,080; `fence` 427,465; `fate` 16,771 |
| B13, D6, D7 | At most once, within the window of IDs | `at-most-once` 678,010; `id-window` 24,508; `id-reused` 25,487; `retention` 30,101 |
| B18 | No retry storm | `no-storm` 6 |
| B20, D38 | Changes of members have true outcomes | `membership` 13,316; `move-finishes` 11 |
| D12 | Confirms go first in an overload | `confirms-first` 1,152; see below |
| D19 to D22, D24, D70, D80 | Seats, pools, transactions, scripts | `one-owner` 455,678; `pools` 174,659; `transactions` 283,591; `watch` 59,343; `scripts` 157,543; `versions` 186,641 |
| D25 to D27 | Expiry | `expiry` 35,208; `hold-lasts` 57,641; `hold-ends` 65,380 |
| D29, D57, D58 | A connection's order, and late writes | `connection-order` 706,631; `late-writes` 1,456; `error-no-effect` 35,060 |
| D71, D95 | The feed | `feed` 64,712; `export` 99 |
| D129, D131, D132, D135, D136 | Collections, blocking, `proxy --tag` and rows | `twin-results` 181,988; `twin-reads` 67,859; `twin-not-applied` 84,159; `plain-pops` 17,140. In `verdict chaos`: `collections` 46,521; `seats` 39,617 |
| D130 | Watches of collections | `twin-watch` 4,092 |
| D133 | Messages | `messages` 65,496 |
| D100, D134 | `ONCE` and the adapters | `twin-once` 58,881; `adapter-id` 64,136 |
| D86, D109, D137 | Carts, refunds and the outbox | `cart-result` 5,979; `cart-ends` 3,221; `cart-stock` 21,110; `outbox` 3,221 |
| D35 | At the memory limit, a refused write changes nothing | the twin's checks in plan `no-room` |
| D138 | Homes, zones, bundles and gaps | all checks, on 892,569 calls in four plans |
| D139 | `--vouch-after` | all checks, through four power cuts |
| D140 to D142 | The archive, `id-lead` and `restore --tag` | `archive-state` 30; `archive-instant` 4; `archive-carts` 2,886; `archive-ids` 3,084; `archive-tags` 10; `id-lead` 2 |
| D46, D47, D85 | Backups and lossy recoveries | `backup` 384; `lost-ids` 128; `outcomes-survive` 185 |
| D2, D41, D42, D81 to D84 | Old and empty disks, vouching, replacing, upgrading | all checks in their plans; `recovers` 38 |

## Time

B6 to B8, B10 to B12, B16, B17, D11 and D93 were **broken in this run**, as the results say. So were the causes that D58 and D69 want for a refusal. A starved machine cannot tell whether they hold on a sound one.

One of these needs no starved machine. While a cold start waits out the grace period, a proxy answers `FATE` with `unknown`, though it reaches a majority. Its page says so, but the guarantees allow `unknown` only in a cut.
It also keeps a write that is in doubt for up to four timeouts, which its page allows and `proxy-timeout` does not. I changed neither check.

## Were the paths reached?

- I counted the twin's results in two plans. Every blocking command both got elements and timed out, and carts were sold, void and refunded about equally. In `no-room`, about 3,700 first answers were `OOM`.
- A build that printed the gap showed that nodes asked for 1 to 18 ms and more in a run with `many-clients`. Bundles need a polled client, which only the plans `rush` and `rush-homes` have.
- My first `confirms-first` counted every confirm, and passed with holds in their place, since that surge had refused almost nothing. It now counts only confirms that are sent as other calls are refused. With holds, 37 of 153 cases then broke.

## Other runs

| Run | Result |
|---|---|
| The audit as it was, with 16 of its plans and `verdict chaos` | The two faults of the tools in 388. Otherwise only late answers and true refusals. |
| 17 plans, 16 of them with the twin, and `chaos --collections`; seed 6502, before the fix | No wrong answer in 1.5 million calls and 208,000 writes of the twin. `jumble-marks` passed the script's 400 s, and was not judged. |
| `upgrade` with the twin, twice | The false alarms of 388, and level-1. In the second, the last reads of the carts also ran out of their minute. |

In both of those timeouts, three clusters shared six cores, and the twin's load went on while the sale was being settled. The two loads now end together, and both plans finished in the last run. I did not trace them further.

## Not reached by any record

The promises whose rows in the list name only tests, and these: an archive in S3, and its pruning; the order in which waiters are served; sharded channels; `SCAN` and `FLUSHDB` with `--tag`; the packages for Python, Node and Java; TLS beside the new commands; wrong clocks; and the sale's scale.
