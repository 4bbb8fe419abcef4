# 73. Two settings of TCP

## The problem

The kernel's default on our five machines is BBR, and the rule for a stuck data lane already had to allow for it.
Every 10 s it holds a connection to four packets a round trip for 200 ms, to measure the delay. It also paces a burst at the rate that it has seen so far,
and a failover sends a burst over a link that was quiet. Separately, a segment lost in a cut is not resent for 200 ms.

## The options

| Option | Closed loop, three runs: operations a second | p99, ms | With faults at 700,000 a second: p99, ms |
|---|---|---|--:|
| The machine's default, BBR | 1.27, 1.88, 1.75 million | 328, 165, 198 | 68 |
| **Reno in place of BBR, and a least retransmission timeout of 20 ms** | 1.81, 1.90, 2.00 million | 184, 116, 107 | 52, 62 |

The raw output (`results/busy-cluster.md` at 54ad0f1e) is of noisy machines: their hosts took 13 to 47% of the time in the closed loops.
One quieter pair showed no difference at all: 1.80 against 1.84 million, and a p99 of 138 against 137 ms. We did not measure the two settings apart.

## Why

Reno was never behind in rate or p99, any process may choose it, and it takes five lines. Telling operators to change the machine's default would leave most clusters as they are.
Any other default, such as CUBIC, is left alone. The cost is that Reno is slower on a long, lossy path, which we have not measured.
