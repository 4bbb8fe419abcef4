# 375. Each correction of `health`, turned off

## The problem

`core/health` has eight corrections to its plain rule of silence and slowness. A review asked which of them change nothing, and guessed that up to 400 lines could go.

**All eight stay.** Each makes at least one test fail when it is off. But real processes showed the worth of only two clearly, and of a third weakly.

## The method

A temporary switch turned off one at a time. Each build then ran:

- the package's 40 tests, which include the model of crowded hosts from [165](165-elections-on-noisy-machines.md);
- 72 of the simulator's stories about suspicion, elections, slow nodes and narrow or stuck lanes, but no random seeds;
- seven kinds of `verdict bench faults`, one to three times each.

With all eight on, every test passed. The benchmarks ran on a 32-core machine, eight clusters at a time on four cores each, and kept about 25 cores busy. So even the usual time was noisy.
A cluster had five nodes, 32 groups and 20,000 to 50,000 operations a second. A trial had two faults of 3 s, or 15 s of `noisy`, or 8 s of `hot-link`. `half-cpu` had three nodes with one core each. No trial was void.

## What gets worse

| Correction | What it is for | Turned off as | Tests that fail: package, simulator | What they show | Real processes |
|---|---|---|---|---|---|
| Jitter | Hosts that pause | No gap is learnt | 2, 0 | Crowded hosts depose 35 leaders in a minute | `noisy`: **100 to 242 elections, against 27 to 31** |
| Congestion | TCP's repairs behind a full queue | No delay is measured | 0, 1 | A write to a healthy cluster ends `unknown` | No difference |
| Loss | A link that drops packets | It adds no slowness | 1, 0 | A node that loses 5% is not suspected; the limit is 150 ms | `lossy`: 0 and 4 elections, against 4 to 21; no clear change in latency |
| Outflow | Telling a full lane from a stuck one | No lane is full or stuck | 4, 14 | Stuck leaders stay, writes take no detour, and a burst deposes a good leader | No difference |
| Starvation | A node that waits for its cores | No time is denied | 6, 1 | A node at half speed keeps leading, and starved nodes answer `unknown` | `half-cpu`: no leader moves, but so it was in runs of three other builds |
| Demotion | Deposing one slow node, not each in turn | Every slow node is reported | 4, 0 | Two members are demoted at once; crowded hosts depose 12 in a minute | `half-cpu`: **slowest 387 and 725 ms, against 43 and 57.** `noisy`: 38 to 44 elections |
| Weakness | Keeping leaders off a node between its bad spells | It is never noted | 2, 0 | Such a node counts as well at once | No difference |
| Backoff | Longer waits after a relapse | No wait doubles | 2, 0 | Probation stays at 1 s | No difference |

## The runs

Elections, handovers included, in each run:

| Off | `noisy` | `lossy` | `narrow` | `half-cpu` | `hot-link` | `throttle` | `delay` |
|---|---|---|---|---|---|---|---|
| None | 31, 27, 30 | 4, 21, 18 | 0, 0 | 23, 11 | 0, 7 | 23, 22 | 22 |
| Jitter | 242, 100, 218 | 14, 14, 21 | 0, 0 | 0, 0 | 28, 7 | 24, 19 | 19 |
| Congestion | 35, 30, 19 | 22, 22 | 0, 0 | 6, 13 | 5, 0 | 22, 21 | 23 |
| Loss | 20, 8, 6 | 4, 0 | 0, 0 | 22, 17 | 0, 0 | 18, 21 | 19 |
| Outflow | 16, 26, 15 | 13, 4 | 12, 0 | 0, 0 | 0, 0 | 19, 22 | 15 |
| Starvation | 26, 22, 23 | 22, 13 | 0, 18 | 0, 0 | 7, 0 | 20, 20 | 21 |
| Demotion | 44, 39, 38 | 21, 16, 18 | 0, 0 | 35, 30 | 0, 0 | 21, 21 | 18 |
| Weakness | 39, 21, 20 | 16, 12, 11 | 0, 0 | 0, 36 | 0, 0 | 24, 31 | 29 |
| Backoff | 20, 27, 38 | 6, 9, 21 | 0, 0 | 8, 10 | 22, 0 | 19, 19 | 19 |

The slowest operation, in ms:

| Off | `noisy` | `lossy` | `narrow` | `half-cpu` | `hot-link` | `throttle` | `delay` |
|---|---|---|---|---|---|---|---|
| None | 392, 383, 332 | 215, 98, 180 | 162, 128 | 57, 43 | 110, 90 | 112, 94 | 131 |
| Jitter | 231, 192, 361 | 265, 86, 60 | 125, 132 | 60, 80 | 180, 123 | 76, 77 | 122 |
| Congestion | 370, 408, 468 | 124, 190 | 174, 102 | 60, 57 | 213, 104 | 110, 128 | 134 |
| Loss | 437, 343, 334 | 167, 136 | 142, 105 | 54, 65 | 228, 131 | 109, 94 | 125 |
| Outflow | 410, 438, 414 | 186, 138 | 122, 94 | 100, 67 | 94, 92 | 97, 104 | 104 |
| Starvation | 470, 395, 447 | 142, 152 | 130, 280 | 73, 63 | 101, 90 | 96, 215 | 134 |
| Demotion | 383, 387, 429 | 138, 69, 87 | 118, 117 | 387, 725 | 120, 95 | 223, 105 | 122 |
| Weakness | 377, 433, 425 | 133, 252, 117 | 193, 119 | 47, 51 | 166, 249 | 119, 131 | 122 |
| Backoff | 374, 411, 352 | 123, 135, 104 | 182, 111 | 73, 44 | 103, 111 | 125, 104 | 123 |

## What this does not show

- **These runs did not make the cases of five corrections.** Congestion needs long queues on most links, as real narrow links have. Outflow needs a lane that is stuck, or full for long: `narrow` deposed nobody here with all eight on. Starvation costs throughput at a full load, and this was a fixed rate. Weakness and backoff need many spells over minutes. They stay on the word of their tests.
- The tests of weakness and backoff check the mechanism, not what a client feels. They have the least evidence, but are 42 lines together.
- **Jitter has a price.** Without it, `noisy` had a lower worst p99: 113 to 250 ms, against 297 to 338. An election is cheap on one machine at a light load. But 343 to 662 writes were refused at least once, against 41 to 72.
- Without loss, `noisy` had fewer elections in all three runs: 6 to 20, against 27 to 31. That kind drops no packets, so it may be chance, or TCP's resends to a paused node may count as loss. We did not find out.
