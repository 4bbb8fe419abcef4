# 196. Forty-five machines again

**The question.** Does capacity grow from 5 servers to 15 and to 45, at 80% of linear or more, and do 45 serve 1M writes and 10M reads a second?
And what do five serve of `flash-sale` at a p99 of 50 ms, beside d6876b1 and beside what their links carry? One machine has no links, and its nodes share their cores.

[The first try](137-five-fifteen-and-forty-five-machines.md) failed to stock 400,000 keys a server over links of 10 MB a second. This time each server had 100,000, and the scripts were tried on 15 before the other 30 were added. The hosts were also better.
Each server had 8 cores and a generator of 4. The runs are of 72943cd1, for 10 s each, and cost 106 core-hours. No answer was wrong, nothing was refused, and every history passed. [The reports](../results/machines/capacity.txt).

## The generators had limited the earlier runs

A generator of four cores got one worker, which used 0.96 of a core. Three sets of five served 1.98, 1.90 and 2.07M a second with one, and 2.85, 1.79 and 2.42M with two. `accept` now gives a closed loop two.

## Growth

| The same 45 servers as | Millions a second | p99, ms | Share of linear |
|---|--:|--:|--:|
| Nine clusters of 5 | 20.98 together; 1.56 to 2.86 each | 67 to 317 | |
| Three of 15 | 21.72; 6.88 to 7.44 each | 83 to 93 | 104% |
| One, with 64 groups | 12.66 | 188 | 60% |
| …90 groups, so that each server leads two | 13.24 | 176 | **63%** |
| …180 groups | 10.62; 11.75 | 465; 179 | 51; 56% |

Before the others were added, the first 15 served 7.52M, and 8.40M with 60 groups and 30,000 in flight for each server.
The aim is met: 2.2M writes and 11.0M reads a second. The bar is met at 15, and missed at 45.

**The bottleneck is small packets.** Every client has a connection to every leader: 4,050 in all, where the nine clusters had 450. A server then sent and received about 40,000 packets a second, and a generator about 25,000.
The servers were as busy as in the small clusters, 52%, for five eighths of the work. Their nodes used 2.4 of those 4.2 cores, and the rest carried the tunnels. They sent half of what their links carry.
One node kept a request for 16 ms, of a median of 51. We did not find which end saturates first.

| Tried, with 90 groups | Millions a second |
|---|--:|
| Unchanged | 13.24 |
| One client for each generator, and so half of the connections | 12.63 |
| Workers poll every 2 ms; every 5 ms | 10.52; 13.44 |
| Nine times as many commands in a poll | 12.12 |
| That, and polls 4 ms apart | 13.79 |

None is beyond the noise, and none was kept. We had guessed that workers poll too often. But a generator sent 22,000 packets a second without the pause and 18,000 with it, so a poll of 45 sockets already took about 4 ms.
We had also guessed that the closed loop gathers at the slowest five servers, since nine times their rate is 14M. Then the median would be far below the mean, and it was 51 ms against 61.
Not tried: clients that each serve only a part of the venue, as gateways behind a router would. That is the nine clusters' pattern.
