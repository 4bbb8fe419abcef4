# 211. The check after the last fix

The product's code last changed at 28ce3451. All of this ran on that code, unless it says otherwise, on a crowded machine whose host took up to a fifth of the time.

## What the last testers found

Three models tested 061ea21d, and made eight finds. Five were wrong answers, and are mended:
[recall-1](bugs/recall-1-a-reused-id-got-anothers-outcome.md), [passing-1](bugs/passing-1-a-caught-write-passed-an-earlier-one.md), [front-1](bugs/front-1-hiredis-garbled-keys.md), [front-2](bugs/front-2-the-url-overrode-forced-options.md) and [front-3](bugs/front-3-redis-pys-watch-hid-a-commit.md).
An earlier fix had caused passing-1. Three lesser ones stay open: roll-1, roll-2 and stop-1.

The testers of the fixes then found a fault in most of the first versions. [scout-1](bugs/scout-1-a-steady-stream-is-taken-for-a-pipeline.md)'s fix was taken back after three versions, since each ran a pipeline twice.
The last tester read all the changes, reran ten scripts of earlier losses, and found nothing. The audit and the seeds still did, so more bugs are likely.

## A record against the promises

A model that wrote none of the product made a recorder that replays each key's writes exactly. It has eight phases: mixed faults, drains, shortages, lost answers, wiped and old disks, bursts, changes of members, and order.
It judges 70 of the 117 promises, some in part. It does not judge wrong clocks, full disks, TLS, users or the operator's tools. It caught all of 18 alterations of a record.

| Run | Broken |
|---|---|
| First | [stop-1](bugs/stop-1-nodes-that-stop-together-close-late.md), and six listings or pages of the feed |
| Second, with the checker mended | stop-1 alone, in 2 of 9 stops |

The six were the checker's mistakes. It took a first page of `SCANV` for the whole, and began a feed at an earlier state that was equal. The first record passed once those were mended.
Another model confirmed that from the record. It noted that a key that a first page left out would now pass.
The second run judged 789,284 cases of durability, 348,987 of `not-applied`, 830,151 reads and 101,311 verdicts after an election.

## The audit

[The results](../results/audit.md) have the second of two runs of `audit/short.sh`, which found [floor-1](bugs/floor-1-old-ids-outlive-a-run-of-restarts.md).
The first had 3,666,920 calls, and 606 late answers in six plans. Its one failed recovery, and 271 of the late answers, came from [a fault of the audit](bugs/F31-a-power-cut-that-a-node-saw-coming.md).

## The scripts of the finds

67 of the first testers' scripts ran, all but those that measure late verdicts on eight quiet cores. Three ran as copies that expect what the fixes give: gateway-4, guards-2 and consensus-2. 63 exited with 0.

| Script | What it did |
|---|---|
| commands-2 | It prints the differences from Redis that the reference lists. |
| known-K1 | It shows the loss only after the grace period, which [the fault model](../docs/fault-model.md#limits) allows. |
| data-3 | A connection whose replies it had not read was closed. A copy that reads them all at once passes. |
| history-8 | On shared cores, every pipeline had an error, which leaves it nothing to judge. It passed three times on eight cores. |

## The seeds

| Code | Seeds | Failed |
|---|--:|---|
| 061ea21d | 100,000, from 5,000,000 | [K9](bugs/K9-a-deposed-leader-said-no-room.md) before `finalize`, and two of [oneway-1](bugs/oneway-1-late-answers-behind-one-way-cuts.md) |
| 28ce3451 | 10,000, from 6,000,000 | A third of oneway-1 |

All four fail on both. The simulator has no writes that an election catches unread, which is why it missed passing-1. A trial that marked 40% of a connection's writes as caught passed 1,000 seeds after the fix, and was not kept.

## What the fixes cost

Five nodes have four cores each, and 90,000 calls are in flight. The neighbour is four busy loops on one node's cores. Each cell has three runs, taken in turn: thousands of operations a second, and the p99 of writes in ms.

| | d0d74786 | Now |
|---|---|---|
| No neighbour | 1,344/33, 1,439/26, 1,515/22 | 1,353/25, 1,371/26, 1,415/24 |
| A neighbour | 1,416/33, 1,447/32, 1,533/23 | 1,272/48, 1,401/31, 1,462/25 |
| A noisy host, no neighbour | 857/283, 1,021/139, 854/239 | 881/264, 1,424/27, 1,134/100 |
| A noisy host and a neighbour | 1,159/108, 667/475, 1,023/249 | 930/231, 538/606, 837/326 |

The last two rows are of 1d30f0fb, while the host took about a quarter of the time. With a neighbour, each run was 3 to 10% slower than the one before it, and about 20% on the noisy host.
[K55](bugs/K55-a-busy-leader-passes-for-starved.md)'s fix may be the cause, since it keeps a slow leader longer where all nodes are kept waiting. That was not measured by itself.
