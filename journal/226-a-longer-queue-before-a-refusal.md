# 226. The window on real processes, and a longer queue that was not kept

A model that did not write [the window](220-one-window-for-each-node.md) measured it. Five nodes shared four cores of a 32-core machine, and the clients had twelve. Data was in memory.
No audit found a wrong answer. The host was often noisy.

## Beside 1b9dac7c

One run each, in turn, before [the longer gaps](221-fewer-packets-from-many-clients.md). Capacity is the higher closed loop: 474,000 with 4 clients, 266,000 with 200, 139,000 with 470, and 23,000 with 16 KiB.
For 1b9dac7c, "late" times the whole call, since it does not tell when it sent a write.

| At 80%: thousands refused | 1b9dac7c | The window |
|---|--:|--:|
| 4 clients: jitter; a pause of 500 ms; a freeze | 144; 19; 0 | **0; 0; 0** |
| 200 clients: jitter; a pause | 236; 180 | 111; 92 |
| 200 clients: a kill; a cut | 104; 4.7 | **217; 53** |
| 470 clients, no fault | 68 | 44 |
| 200 clients, 16 KiB | 0 | 0 |
| Of 20,000 pending holds, in a sale | 1.4 | 0, and the last committed after 244 ms |

| A surge, and a leader fails | Served, % of capacity | Late; the last verdict, ms | Median and p99 to settle, ms |
|---|---|---|---|
| 3 times, 4 clients | 171 → 140 | 1,910; 509 → 0; 254 | 168, 465 → 342, 983 |
| 3 times, 200 | 129 → 104 | 0; 234 → 0; 143 | 189, 449 → 115, 442 |
| 10 times, 200; the generator lagged | 106 → 101 | 108,096; 2,748 → 0; 318 | 2,359, 4,293 → 1,442, 1,958 |
| 3 times, 470; likewise | 116 → 88 | 10,623; 1,245 → 603; 1,035 | 844, 1,368 → 1,483, 2,408 |
| 3 times, 200, 16 KiB | 140 → 148 | 0; 315 → 26; 1,224 | 199, 651 → 344, 1,925 |
| 10 times, 200, 16 KiB | 161 → 117 | 0; 375 → 24; 590 | 274, 1,049 → 259, 1,458 |
| 3 times, 200, a full link | 125 → 120 | 1,763; 2,196 → 953; 3,211 | 582, 2,753 → 627, 3,686 |
| 3 times, one client, one group; the generator lagged | 23 → 18 | 213,516; 1,463 → 12,051; 584 | 1,253, 1,516 → 745, 1,491 |

The window refused no confirm or release in any run. The times to settle are of the writes that commit, so refusing early shortens them.

## What is missed

- **Hundreds of clients at 80% have refusals.** The cause is the target, as shown below.
- **A surge serves less than 1b9dac7c** in seven rows of eight. My guess is the same cause.
- **16 KiB has late verdicts,** and a median refusal of 200 to 500 ms. A thin client's backlog needs over a second to prove an overload, and is then refused from the queue.
  No better were: shutting the door on every group, reporting the node's whole stay as its queue, and bounding the way at 100 ms. The cause of the late verdicts is not known.
- **A full link has late verdicts.** My guess is lost packets: a thousand connections share a queue of 50 ms. Bounding the way at 150 ms changed nothing.
- **One client that floods one group is served a fifth of its closed loop,** by both builds. The bench raises `MaxPending`, and up to 370,000 calls gathered. When the generator dropped all beyond 65,536, 70% was served.
  A search for overdue writes took a tenth of that client's time, with the group locked. It now rests, but that did not change the rate.
- **Latency is usual again only after 1 to 3 s** in five surges of eight. In seven, fewer than 80% of the writes that are open at the fault commit.

Five runs of five were not made for any row.

## A longer target

The closed loop of 200 clients has rounds of 75 ms, and its rate comes from batches of that size. A target of 40 ms makes smaller ones, so the nodes cannot serve 80% of it. These ran side by side, three times:

| Thousands refused at 80% | 200 clients, and a kill | 470 clients |
|---|---|---|
| 40 ms | 625; 50; 7.6 | 61; 2.2; 15 |
| 40 ms, with gaps | 499; 0.2; 1.7 | 10; 0; 0.2 |
| **80 ms, with gaps** | **0; 0; 0** | 3.1; 0; 0.5 |

With 16 KiB a longer target is worse: 70 and 100 ms had 33 to 295 late verdicts, against 0 and 20.

**It was not kept.** The tests of `settle` bound a surge's queue at 90 ms, and demand fair shares, and 70 ms, with a later search for a leader, already failed five of them. Their model has no gain from batches, so it shows only the cost.

| Tried instead, for small requests only | |
|---|---|
| 80 ms until an overload is proved | The queue reached 102 ms, since thin clients prove it late. |
| …or until one is likely | Windows with different targets share unfairly. The busiest node's backlog grew, and a pause of 500 ms had up to 1,032 refusals. |
| 40 ms, and a sixth of the oldest call's wait, up to 70 | All tests pass. On a noisy host it still refused 37,000 to 381,000, so no gain was shown. |

Next: give the model a cost for each batch and packet, and then choose the target again. The model's governors also lack `SenderRefuses`, which real nodes set for these clients.
