# 265. Homes

## The problem

470 Go clients in a closed loop were served a fifth of what a dozen busy ones are. Each has about 40 calls in flight over five leaders, so nearly every call was a packet, and so was every reply.
The bar was twice the rate, twice the rate for a server core, and half the client's time. **All three are missed:** they came to 1.37, 1.36 and 0.77 times.

## The design

A client puts the nodes in a random order of its own, with its zone first. A group's *home* is the first of them that has a replica and is fit. That node reads through the leader's read index, and forwards writes.

- **An order, and not one node.** On 15 nodes, one node would relay two thirds of the values. With an order, no value crosses two links, and the clients of a lost home spread over all the others.
- **Only a request's first sending goes home,** and only while the group has a leader. Questions, resends and cancellations keep their ways. So a lost home is left by the code that leaves a node which stands in for a leader.
- **A write that died with its home is sent again at once.** Its term is still open, so `FATE` says `open`. In an overload the client used to wait two timeouts after that answer.
- **A home that answers but does not serve a group** is left after half a timeout and three of its usual rounds, once the leader has answered the client.
- **A group that has a third of the home's window goes to its leader.** All groups share that window, so a hot or stalled one would hold up the rest.
- **Homes are used on evidence.** A node must report 64 clients, in a new push. The client must have enough calls in flight to share packets, and too few to fill them. And the order must halve its connections, which rules out 320 machines with one replica each. Nodes of 1b9dac7c report no number, so their clients keep to leaders.
- **Balance.** Lots alone leave the fullest of five nodes about an eighth above the mean (computed). So four times a second, a client draws new lots with the chance of its home's queue to 2 s.
- **The node gathers such a client's replies** until its next intake. That needs no timer: the connection's writer is woken by a task of the intake's stage.

Not built: sending to the leader whenever the home's window is full. It would leave the logic of overloads untouched, but a backlog would then lower the capacity that must clear it.

## Measured

Five nodes and the generator on a quiet 32-core machine, with fsync and 200,000 keys: `--clients 470 --rate 0 --in-flight 20000`. Builds ran in turn. No answer was wrong.

| Each change, in runs of 2.5 s | Thousands a second | A server core-second | Client's µs | Packets a call |
|---|---|---|---|---|
| 1b9dac7c | 426, 540, 628 | 32, 37, 42 | 24.8, 21.0, 18.2 | 1.0 |
| `--route leaders` | 497, 567, 549 | 34, 38, 38 | 23.6, 21.1, 22.5 | 1.07 |
| Homes | 671, 750, 741 | 44, 49, 50 | 16.3, 15.3, 15.7 | 0.50 |
| And gathered replies (kept) | 713, 730, 760 | 47, 49, 50 | 16.0, 15.7, 14.7 | 0.39 |
| And the client lingers twice as long | 660, 735, 766 | 45, 49, 51 | 17.2, 15.6, 15.2 | 0.39 |
| And the node reads every 6 ms | 704, 769, 777 | 50, 53, 54 | 16.2, 15.0, 15.1 | 0.31 |
| A second design: leaders, with those two waits | 603, 579, 555 | 42, 40, 38 | 19.8, 21.2, 22.4 | 0.97 |

Gathering saves a fifth of the packets, but its gain in rate is within the range. The longer waits were not kept, since every call pays for them.

| 06c70276, with all of this and [268](268-what-470-clients-cost.md) | Thousands a second | A server core-second | Client's µs | Write p99, ms |
|---|---|---|---|---|
| 1b9dac7c, 6 s | 415, 561, 560 | 30, 37, 37 | 22.4, 19.1, 19.1 | 118, 83, 80 |
| By default, 6 s | 689, 764, 772 | 47, 50, 51 | 14.6, 14.8, 14.6 | 67, 61, 62 |
| `--route leaders`, 4 s | 579, 535, 562 | 41, 38, 40 | **21.8, 23.4, 22.4** | 78, 87, 81 |
| 15 nodes and 150 clients: leaders | 600, 649, 662 | 38, 40, 41 | 15.4, 15.8, 15.4 | 77, 76, 77 |
| …by default | 674, 668, 695 | 41, 41, 42 | 13.2, 14.3, 13.8 | **83, 89, 84** |

Without homes the client took more time there than that of 1b9dac7c, and I did not find why. With 94 clients on six cores it did not: 15.2, 15.3 and 16.7 µs, against 16.4, 16.1 and 17.4. 45 machines were not run.

At 240,000 a second, each of 470 clients has about five calls in flight. Forced homes then saved no core (12.3, 12.4, 12.0 against 11.9, 12.5, 12.2), and added 2 ms to the median. That is just below the six from which homes begin, so clients near that number may pay the 2 ms for nothing.

## Faults

`verdict bench faults --rate 15000 --clients 20`, with `--route homes` against `leaders`, on six cores of a busy machine. The figure is the slowest write of all the faults of a kind, in ms.

| | kill, 3 | kill, 7 | freeze, 3 | cut, 3 | cut-peers, 3 | cut-clients, 2 | cut-out, 2 | throttle, 2 | slow-disk, 2 | delay, 5 | lossy, 5 | return, 5 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Leaders | 85 | 118 | 148 | 102 | 102 | 71 | 103 | 181 | 51 | 219 | 101 | 67 |
| Homes | **213** | 98 | 124 | 105 | 94 | 69 | 93 | 82 | 40 | 135 | **197** | 77 |

The 213 did not come again, and I do not know its cause. **A lossy node costs more with homes:** the p99 stays near 50 ms against 33. I suspected that clients came back to it, but a trace shows it avoided throughout. The usual p99 was 24 against 18, so the further hop may be all of it.

With 70 clients and 40,000 a second, eight faults of `cut-peers` had slowest writes of 96 to 176 ms with homes (median 121), and 91 to 134 without (118). A ninth, with homes and a recorded history, had **215**.
Histories passed under `kill`, `freeze`, `cut` and `cut-peers` with homes, and under `kill`, `freeze` and `cut-zone` with bundles and a zone.

The simulator has a script `homes`, in which Go clients and proxies use homes or a zone. In 1,000 seeds, 16,042 writes and 6,757 reads went to one, and 1,255 and 477 were then sent elsewhere. One of the three Go clients of `chaos` always uses homes.

No test was removed. `chaos` had two Go clients, so a third of its library's buyers have moved to the new one. The simulator's other scripts use no homes.
