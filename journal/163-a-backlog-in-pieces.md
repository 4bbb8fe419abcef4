# 163. A failover's backlog moves in pieces

## The problem

At half of capacity, a freeze or a cut may add 50 ms to the slowest call, and added 45 to 147. [Entry 117](117-where-a-failovers-time-goes.md) blamed one shard.

A trace at 1M operations a second showed more. Leaders were given up after 37 to 46 ms and elected by 60, and most groups were done by 80. The hottest had 9,000 late calls, and took until 110 to 120.
Each stage worked off all of them before the next began: the shard took 15 ms, the connection's writer 9, the client 7.
Each also grew a buffer for them all. That turn of the shard had 2,676 page faults, which at about 5 µs each is nearly all of it.

## Options

Five nodes on four cores of a Xeon, with folders in memory, at 170,000 a second and `--skew 3`. Each figure is the slowest call of four freezes, in ms. The rows ran in turn.

| A batch's answers; a turn's; a connection's step | Slowest call | Closed loop, thousands a second |
|---|---|---|
| 1 MiB; 4 MiB; all | 63; 81; 68 | 740; 578; 666 |
| 256 KiB; 4 MiB; 128 KiB | 48; 61; 51 | 613; 614; 736 |
| **256 KiB; 1 MiB; 128 KiB** | 52; 47; 57 | 550; 660; 744 |
| 256 KiB; 256 KiB; 128 KiB | 49; 55; 50 | 537; 652; 642 |

The last three cannot be told apart, and no cost shows through the noise. We keep 1 MiB, since a shard has one turn in a round, and at the peak the hottest needs more than 256 KiB in each.

Entry 117's idea alone, without the connection's part, gave 94 ms twice on 32 cores, against 97 to 107. No pace gained nothing more.

## Where it stands

32 cores, 1M a second, in turn. Each figure is what the worse of two faults added to the usual slowest write or read, in ms.

| | 69a0d942 | Now |
|---|---|---|
| Freeze | no usual to judge by; 101; 89 | 48; 37; **66** |
| Cut | not run | 50; **53**; 48 |

The slowest call itself took 158, 136 and 119 ms, and now takes 82 to 97. **Four runs of six meet the bar, so it is still missed.** The 37 is over a usual slowest of 60.
What is left is detection, about 40 ms from the oldest call that is caught, and three syncs in turn, about 20.

No test was changed.
