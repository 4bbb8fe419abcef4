# 137. Five, fifteen and forty-five machines

**The question.** Does capacity grow with the machines, at 80% of linear or more? And on five, is today's build better than d6876b1 and 7ce2934a, at capacity and through four faults?
On one machine all nodes share 32 cores, so adding nodes adds nothing. Three sets of five run side by side, each with the builds in another order, and then serve as the fifteen. The other thirty are held only for their own runs.

## Three builds on five machines

Each cell has the three sets. 2M keys, a retention of 30 s, no TLS, five generators of 6 cores. No answer was wrong, and the new build's histories passed. [The reports](../results/machines/builds.txt).

| | d6876b1 | 7ce2934a | 5ebff1a4 |
|---|---|---|---|
| Even closed loop of 90,000: millions a second | 0.70, 0.48, 0.65 | 2.24, 1.57, 1.91 | 2.09, 1.89, void |
| …p99, ms | 1,802, 2,540, 2,032 | 63, 342, 82 | 79, 146, void |
| 700,000 offered, four faults: refused | 2,643,483; 666,815; 12,606,275 | 635,684; 122,791; 101,697 | 0; 134,191; 1,876 |
| …p99, ms | never | never; 4,981; 178 | 32; 469; 130 |
| …the most that a host took from a server, over the run | 28, 6, 66% | 19, 24, 69% | 7, 14, 25% |

The void run was started too late to stock its keys. The hosts were kinder to the new build, so the table flatters it. Its 134,191 were all of one generator, which lost 50 to 68% of its time.
At capacity it is no faster than 7ce2934a here. In both of its runs one node led nothing, and the busiest sent about 300 MB a second, which is near what a link carries. **Sparing a weak node costs a fifth of the links.**

## Growth

**Forty-five machines could not be measured.** With all 45 servers and 45 generators busy, 16 of the servers lost 49 to 71% of their time, and their links fell to as little as 10 MB a second.
The bare probe alone had a median of 62 and 91 ms, and lost over 1%. Both runs, with 64 and with 180 groups, failed to stock their keys. [The reports](../results/machines/growth-crowded.txt), at 741a11e4 or just before:

| Side by side on those hosts | Millions a second |
|---|---|
| Nine sets of 5 (a first try was started too late) | 1.72, 1.24, 1.34, void, 0.83, 0.58, 0.74, 1.11, 0.63 |
| Three sets of 15 | void, void, void (1.97) |
| 45 | void, void |

- **One set of 15 reported 1,216 wrong answers. They were the generator's.** One part was still stocking 3.2 s after the others had begun to sell, and overwrote their seats. All 140 recorded examples are of seats that this part stocks,
  and the history, which has the stocking, is linearizable. A part now stops stocking at the start time.
- Five of these runs had 24 sampled verdicts later than two election timeouts. A closed loop uses the patient client, which does not promise that, and the machines were starved.

We then kept the 15 servers and 15 generators that had lost least time. [The reports](../results/machines/sale-3-and-growth.txt):

| | Millions a second | p99, ms | Elections in 10 s | Floor's p99, ms |
|---|---|---|---|---|
| Three sets of 5, side by side | 0.89, 1.43, 1.84 | 655, 219, 180 | 28, 40, 0 | 40, 75, 179 |
| The same machines as one cluster | 2.41 | 737 | **427** | 528 |

That is **58% of linear, where the bar is 80%**, in one run. The links carried 40 to 407 MB a second. A closed loop's requests gather at the slowest set, and the nodes deposed each other again and again; we did not find what began that.
Two of these runs had 18 late verdicts in their samples. The aim of 11 million a second is far off.

All runs of this entry and of [136](136-the-sale-on-fifteen-machines.md) cost 284 core-hours.
