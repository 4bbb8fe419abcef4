# 35. Reads at the leader, or at followers

**Problem.** A follower can serve a linearizable read once it has asked the leader for an index and applied that far. This shares
out the work, but adds a round trip. Which should a client do unless told?

**Choice.** The leader. `SpreadReads` (`verdict bench --spread-reads`) stays as an option, because each side wins one workload:
followers served 0.79 of the operations on `flash-sale`, and 1.3 to 1.7 times as many on the hot group. So nothing was removed.

The method is that of [entry 33](33-state-in-memory-or-pebble.md); both sides are the same binary.

| | k ops/s | k ops a core-second | Read p50, ms | Read p99, ms | Write p99, ms |
|---|---|---|---|---|---|
| **`flash-sale`, 10,000 in flight** | | | | | |
| Leader | 787, 820, 839 | 52.2, 53.4, 53.6 | 11, 11, 11 | 25, 24, 23 | 25, 25, 24 |
| Spread | 645, 650, 690 | 41.3, 40.7, 43.1 | 15, 15, 15 | 32, 33, 30 | 22, 23, 20 |
| **`flash-sale`, 500,000 a second** | | | | | |
| Leader | 500, 500, 501 | 35.3, 37.7, 40.8 | 9.3, 9.5, 17 | 18, 19, 126 | 19, 20, 132 |
| Spread | 500, 500, 500 | 36.6, 37.3, 37.5 | 18, 17, 20 | 37, 36, 49 | 29, 28, 37 |
| **Hot group, 50 reads to a write, 4,000 in flight** | | | | | |
| Leader | 457, 547, 521 | 129, 167, 151 | 8.3, 6.9, 7.3 | 13, 11, 11 | 14, 11, 12 |
| Spread | 568, 689, 702 | 61.7, 82.6, 86.0 | 6.8, 5.6, 5.5 | 13, 10, 10 | 9.5, 7.7, 10 |
| **The same, 10,000 in flight** | | | | | |
| Leader | 570, 569, 593 | 162, 161, 168 | 17, 17, 16 | 24, 24, 24 | 24, 24, 23 |
| Spread | 962, 992, 917 | 90.6, 93.7, 89.0 | 10, 9.9, 11 | 18, 17, 20 | 13, 16, 16 |

In the leader's third run at 500,000 a second the machine's host was short of CPU, and the generator fell behind.
Memory was within 5% on the two sides. A hot group of writes only has no reads to move.

On `flash-sale` the leaders are already spread over the nodes, so followers bring no idle cores, only the round trip: at the same
load, reads took almost twice as long. On the hot group more requests in flight only made the leader's queue longer, while
spread reads went on to about a million a second, which is near the most that the generator can offer on this machine. They pay
for it with almost twice the CPU an operation. Spread reads when one group is hot, and not otherwise.
