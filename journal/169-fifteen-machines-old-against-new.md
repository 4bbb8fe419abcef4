# 169. Fifteen machines, old against new

**The question.** The last two sales on fifteen machines refused 5%, on bad hosts, and no older build ran beside them ([136](136-the-sale-on-fifteen-machines.md)). Suspicion, credit and the backup have since changed.
On the same hosts and in turn, is today's build better or worse than 69a0d942? Does the whole sale hold, and its backup end? Does capacity grow from 5 servers to 15, and to 45?
One machine has no links, and five replicas of 20 GB do not fit in it.

The servers had 8 cores, and the fifteen generators 4. [The tables below](#the-whole-sale-on-15-servers) have every run.

- **No regression was found in the sale.** In three pairs of short runs, 69a0d942 refused 543,428, 835,716 and 389,961, and the new build 673,881, 491,109 and 102,258. One old history had two late verdicts; no new one had any.
  The new build was worse in two things. It once refused 17,330 with no fault, probably because it spread reads to a starved follower, which 12acad6f mends. And fewer of its pending holds committed: 9,293 to 17,159, against 13,524 to 17,797.
- **Most of those refusals came while a zone was silent.** One set of five had three survivors, so each had to take every write, and one of them lost 50 to 58% of its time. The survivors also sent their readers back to the leader, which 669bdcf0 mends. That was not run on machines.
- **The whole sale** refused 1,486 of 1,056 million operations, all within two seconds. A leader's host had begun to take 57 to 62% of its time, and it was deposed only after more than three seconds. No fault refused any.
  The crash and the silent zone settled in 283 and 281 ms. In the short runs, jitter made such an election take 76 to 114 ms, and the hottest leader then sent near what its link carries.
- **Growth from 5 to 15 was 89 and 92% of linear.** We had guessed that the earlier 58% came from the code. But 69a0d942 reached 94% on these hosts, so it came mostly from the hosts.
- **Forty-five were not run.** The time went to a further rehearsal of the fleet ([168](168-rehearsing-the-fleet.md)).

## The backup

A busy node gives about 48 MB a second, and groups were copied one after another. The file must have them in order, and a node holds one export at a time.

| Option | |
|---|---|
| Interleave the groups in the file | A new format. Not built. |
| Make a later copy wait once it has some megabytes | It gains only those megabytes. Not built. |
| Four copies, each from another follower into a spool, written in order | **Chosen.** A spool is an unnamed file beside the backup, or memory for a pipe. It also replaces the taking back of a failed copy. |

The sale's backup ended in 161 s. The one before, on other hosts, had copied 48 of 64 groups in 418 s. The sale's write p99 was 79 ms meanwhile, and 75 before. A salvage still copies one group at a time.

`TestABackupFollowsAGroupThatHasMoved` now keeps its fake cluster's state in an atomic, since copies run at once. It asserts the same.

## The whole sale on 15 servers

400,000 writes and 2M reads a second were offered, skewed, on 50M keys with TLS, through a crash, a slow machine, a silent zone, a drain and a backup. The servers had 8 cores. Each run had other hosts.

| | [64c2afef](../results/machines/sale-1.txt) | [5ebff1a4](../results/machines/sale-2.txt) | [About 741a11e4](../results/machines/sale-3-and-growth.txt) | [**d99a0135**](../results/machines/sale-4.txt) |
|---|--:|--:|--:|--:|
| The narrowest link, MB a second | 296 | 73 | 53 | 194 |
| Writes a second | 399,780 | 378,268 | 381,889 | 399,964 |
| Reads a second | 1,999,064 | 1,895,732 | 1,895,870 | 2,000,040 |
| Refused | 0.05% | 5.2% | 5.1% | 0.00014% |
| Median; p99, ms | 20; 66 | 29; never | 24; never | 18; 76 |
| The floor's p99, ms | 14 | not measured | 129 | 51 |
| Sampled verdicts later than two election timeouts | 0 | 3 | 5 | 0 |
| The drain: seconds; changes with a verdict | 17; all 66 | 54; all 66 | 43; all 66 | 20; all 66 |
| The backup, seconds | unfinished | unfinished | unfinished | 161 |

The last run met the bar for p99, by twice a noisy floor. It missed these:

| Bar | Measured | Cause |
|---|---|---|
| Nothing refused; no verdict over 400 ms | 1,486; 3,324 | The refusals came in two seconds, in which a leader's host took 60% of its time. It was deposed after three. |
| A crash and a silent zone settle within 200 ms | 283; 281 ms | Jitter makes an election take about 100 ms, and the backlog then crosses a link that is already busy. |

[Power cuts](../results/machines/leaders-and-power.txt) of a machine and of a zone, at 7c6a71d2, lost nothing. [Journal 136](136-the-sale-on-fifteen-machines.md) has the other runs of older code.

### Two builds in turn

That rate on 3M keys for 46 s, on the same hosts: a crash, a slow machine, a silent zone, and a kill with 21,105 holds pending. [Each cell has three runs](../results/machines/in-turn.txt).

| | 69a0d942 | 67aab88c |
|---|---|---|
| Write p99 with no fault, ms | 95; 85; 91 | 54; 98; 228 |
| Refused with no fault | 0; 0; 0 | 0; 0; 17,330 |
| …in the crash | 594; 369,730; 264,011 | 0; 0; 83,267 |
| …in the silent zone | 542,824; 465,986; 98,812 | 673,829; 491,109; 0 |
| Pending holds that committed | 17,797; 16,442; 13,524 | 12,857; 17,159; 9,293 |
| Sampled verdicts later than two election timeouts | 0; 2; 0 | 0; 0; 0 |

While the zone was silent, some groups needed a server that lost half of its time.

## Capacity

An even closed loop, for 10 s, on [the same hosts](../results/machines/growth.txt). Nothing was refused. The busiest servers sent 260 to 330 MB a second, which is near what a link carries.

| | Millions a second | p99, ms | Share of linear; the bar is 80% |
|---|---|---|---|
| Three clusters of 5, side by side, at 67aab88c | 2.18; 2.35; 2.21 | 63; 67; 78 | |
| The same 15 as one cluster | 5.97; 6.19 | 92; 94 | 89; 92% |
| …at 69a0d942 | 6.32 | 133 | |

The aim of 11 million was not reached. On worse hosts, older code reached 58% of linear, and 45 servers overloaded their hosts and [could not be measured](137-five-fifteen-and-forty-five-machines.md). [They were run again later](196-forty-five-machines-again.md).
