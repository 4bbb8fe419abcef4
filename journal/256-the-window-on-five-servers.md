# 256. The window on five servers

**The question.** Does [the window](220-one-window-for-each-node.md) hold the fleet's hottest group on real links, where credit refused holds in every failover ([197](197-the-hottest-group-behind-a-slow-network.md))?
And does its gift to a new leader make verdicts late, as the room of [189](189-a-new-leader-takes-over-the-total.md) did? One machine showed neither harm, since it has no links for a backlog to fill.
Five servers are the fewest that hold a group, and the generators must be many, since each has a narrow link.

Five servers of 8 cores held one group, with TLS and spread reads. Forty-eight generators of 2 cores offered 406,000 operations a second, and 21,120 more holds in each of a run's two kills.
*With jitter,* a third of them each had up to 25, 50 and 90 ms added to a round trip, and lost 0.1% of their packets. The builds ran in turn. Links were tunnels on shared hosts, so runs vary severalfold.

## The first window (ec79676d)

No answer was wrong, and no build refused anything before a kill. Each cell has four kills.

| | 1b9dac7c | The window | …without the gift |
|---|---|---|---|
| Thousands of the sale's calls refused | 170; 16; 1.7; 64 | 43; 7.4; 13; 0 | 13; 3.5; 3.5; 0 |
| …with jitter | 3.5; 3.4; 1.1; 3.2 | **40; 17; 236; 2.9** | 6.9; 34; 4.6; 2.3 |
| The last pending hold, ms | 824; 656; 496; 861 | 657; 529; 477; 384 | 387; 436; 558; 379 |
| …with jitter | 623; 583; 647; 806 | 701; 744; 1,244; 1,492 | 647; 692; 508; 566 |
| Sampled verdicts later than two timeouts | 18 | 0 | 0 |

In the run with 236,000 a server lost 35% of its time to its host. **With jitter the window was worse than credit,** and the gift did no good in either case. The clients' traces showed two causes that one machine had hidden:

1. **The new leader shed most of the backlog,** since a node's total follows what it has lately served. A shed freed the window, so the write was sent again at once: one client sent its 440 holds 1,822 times. Clients then gave up on such calls, with no overload proved.
2. **The door shut within a second of a kill,** far below capacity, and was open again a second later. The failover's backlog had passed for a surge.

## The mended window, and homes

**The question.** Do [the mends](261-a-new-leader-is-not-overloaded.md) end those refusals on the same links? And do homes gain for 480 clients where packets cross real links, and not only on loopback?

The build is dc1a1d60. These hosts were worse: they took 13 to 20% of the median server's time, and up to 48%. No answer was wrong.

| | 1b9dac7c | The mended window |
|---|---|---|
| Thousands refused in four kills | 101; 9.2; 239; 3.0 | **0; 0; 0; 0** |
| …with jitter | 109; 2.5; 5.4; 658 | 235; 32; 295; 82, and **194 with no fault** |
| The last pending hold, ms | 790; 646; 958; 595 | **1,076**; 516; **1,652**; 714 |
| …with jitter | 933; 671; 799; 1,707 | **1,367; 1,444; 2,433; 1,619** |
| Sampled verdicts later than two timeouts | 8,335 | 0 |
| 480 clients and 64 groups, closed loop: thousands a second | 161; 172; 189 | **305; 336; 327** |
| …write p99, ms; needless elections | 385, 309, 262; 26 | 160, 135, 144; 0 |

**Met:** without jitter nothing is refused, and no verdict was late in any run. Homes and their companions serve 1.9 times as much on real links.

**Missed:**

- **The backlog settles no sooner.** One burst still sent its 440 holds 2,455 times, and in that second a client of the sale was served a tenth of its calls.
- **With jitter both builds refuse in every kill.** The floor's probes were not all answered either, so those machines may have had no capacity to spare. But one client's window also fell to a sixth for 3 s, in which it was served a quarter of its calls. Our guess is that a host's stalls pass for a queue. That was not traced.

The two clusters cost 66 core-hours. [The reports](../results/machines/window.txt).
