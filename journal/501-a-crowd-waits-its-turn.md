# 501. A crowd waits its turn

## The problem

With [bounded rounds](500-a-round-has-a-bound.md), a node with 2,000 clients comes to each once in 0.3 to 2 s. A client waited 0.4 s at most. So each second the clients called 5,000 to 15,000 nodes silent, and sent the requests again through others:
up to 180,000 reads a second, of which 16,000 were served. They closed connections after 2 s, their dials timed out, and each failed dial fetched the topology on up to ten more: 13,000 connections a second.

## The rule

A node pushes the number of its tagged connections. A client's *turn* is 1 ms for each client, and it sends nothing outside its window more often, in the long run. Below 32 clients there is none.

| | |
|---|---|
| Pings | Each needless one doubles the wait before the next, and for its answer, up to a turn. Each turn without one halves it. So a calm client is as quick as before. |
| Silence | While one node is silent on the client's word alone, the others get a whole turn. |
| Searches | All groups together ask once in a turn. The first question about a silent node is free, and so is all after word of a fault. |
| Dials | A node that refuses them gets eight in a turn. A greeting, an idle connection, a probe and the rest between fetches of the topology each last a turn longer. |
| `BACKLOG` | It follows answers, where it had followed the clock. |
| Closing | A silent connection is closed after 2 s only if TCP gets nothing through. Otherwise it is pinged, and has four times as long. This holds for any number of clients. |

Evidence ends the wait: a reset, or no acknowledgement for about 100 ms. Pushes of leaders and of `avoid` move requests whatever the client thinks.

## Options

| | |
|---|---|
| No ping in a crowd, only the other nodes' word | Argued. Among 320 nodes a client has no connection to a leader's peers, so every freeze would cost 100 ms more. |
| A bucket of pings | Argued. Each refill buys a false alarm, and the copies cost more than the ping. |
| **A wait that doubles** | Built. |
| Wait two timeouts though nothing is acknowledged, for a full link's sake | Built. On 20 Mbit/s, 538 and 1,763 writes took over 5 s, against 892 and 1,666 without. Equal builds differed as much, so the simpler rule stays. |

## The model

`crowd_test.go` in `settle` has thousands of real monitors and groups, and a cost for each command, visit and dial. It has no engine, elections or shared windows.

| Share of the capacity, once a surge is under way | 470 clients | 2,000 | 6,000 |
|---|--:|--:|--:|
| No turn | 17% | 20% | 31% |
| The doubling wait, and the budget while the leader seems well | 98% | 86% | 44% |
| And one silent node at a time, and the budget after its first question | 98% | 88% | 67% |

Those have one core. With two, 6,000 clients get 80%, and the test gives them three, as the first real run had.

## On real processes

Five nodes on two cores of a noisy machine, one hot group, 100,000 calls a second for 10 s.

| Clients | Runs | Thousands served a second | `Unknown` | Runs with a deposed leader | Last refusal after the surge |
|---|--:|---|--:|--:|---|
| 470 | 5 | 106 to 118 | 0 | 1 | none |
| 2,000 | 5 | 42 to 61 | 0 | 0 | 1 to 2 s |
| 2,000, without [505](505-the-smallest-repair.md) | 2 | 82 and 84 | 0 | 0 | 1 and 2 s |
| 6,000; the generators lagged by 2 s | 2 | 30 and 34 | 0 | 0 | 8 and 9 s |

So the collapse is gone, and **80% of the capacity is missed** from 2,000 clients on. Each run also had a dozen handovers, which make room for the hot group.

With 470 clients, the slowest write of three faults took 270 ms after a kill, 155 after a freeze, 279 after a cut, and 638 after a cut from the clients alone. Without the turn and the bounds it took 414, 282, 180 and 556. That machine's noise is larger than those differences.

On a quiet 32-core machine, one build ran three times in turn with the turn and the bounds on replies and news switched off, and on. Both had the later work on windows, homes and news, and the rule for closing.
The faults had 470 clients and seven cores in all, which they filled.

| | Off | On |
|---|---|---|
| The surge from 2,000 clients: thousands served a second | 33; 32; 45 | 48; 50; 56 |
| Leaders deposed in it | 1; 1; 0 | 0; 0; 0 |
| A kill: the slowest write, ms | 993; 870; 420 | 1,081; 416; 758 |
| A freeze | 738; 325; 251 | 602; 337; 338 |
| A cut | 619; 642; 457 | 615; 376; 511 |

Neither collapsed on two cores. The failovers show no difference, but would hide one of tens of milliseconds.

## What it costs

- Behind a TCP proxy whose far side dies, a client that has lately been in a surge takes up to two turns to leave that node: 1 s among 470, and 4 s among 2,000. So it does where the kernel tells nothing, as on other systems than Linux.
- A frozen node's connections, with their requests' memory, last 8 to 10 s in place of 2 to 4.

## What is left

- A surge's first silence still costs each client one false alarm. If the clients have yet to connect to the followers, that is [too much for small nodes](bugs/surge-6-a-cold-crowd-dials-in-a-surge.md).
- The wait to be read is the number of clients times a visit, and is reported as a queue. Windows then shrink to one, which cannot shorten it. On one core, 45,000 a second fell to 15,000 that way.
- `CANCEL` dials a connection of its own. Only the node's share for accepting bounds that.
