# A budget for searching

## The problem

A slow node looks like one that is gone, and the search for another made it slower. Each stalled group of each Go client sent `LOCATE` every 4 to 25 ms, answered or not.
A node that answered pings but served late was pinged every 9 ms. Each failed dial fetched the topology on new connections. In a large cluster, nodes did the same with probes and dials.

All loads below have five reads for each write, on five nodes and 64 groups, with the data in memory. All clients share one process. Commands were counted at the clients' sockets, greetings included. Histories were not checked.

## The client

**A node is asked about a group once.** It pushes every change after that, so its answer holds until a push or the end of a connection (`engine/locator.go`).
Asking again can show only that the node is alive. Any reply in the last 10 ms shows that, and otherwise one question is outstanding for all groups.
First questions about different groups do go together: one at a time, a failover of 13 groups would take 13 round trips.

**A wait that the node's service explains causes no question.** Pings come at doubling intervals while only they are answered, and none comes in a wait of the usual length (`settle/monitor.go`).
A leader that seems well is doubted after half an election timeout, and then once in each.

**A failed dial fetches the topology only if nothing has been served for a second.** A node that serves pushes each new map.

**A node that has failed is dialled afresh every 60 ms,** with at most five dials open (`engine/redial.go`). The first keeps its whole time, for long links.

| | Before | After |
|---|--:|--:|
| 100 clients, 35,000 calls a second, all nodes on one core, no fault (one run): failed calls in 4 s | 113,746 of 127,293 | 0 of 140,982 |
| Elections; commands for each call | 13; 12.4 | 0; 1.16 |
| 1,000 clients, 30,000 calls a second, the 2 s after a freeze: commands for each call | 1.23, 1.12, 1.20 | 1.11, 1.08, 1.14 |
| The slowest call, ms | 212, 108, 152 | 130, 111, 144 |
| The same after a kill: commands for each call | 16.3, 1.92, 46.6 | 1.16, **1.24**, 1.11 |
| The slowest call, ms | 5,718, 327, 4,202 | 133, 179, 122 |
| From the end of a silent cut of 6 s to a pending read's answer, 24 clients | 994 to 1,030 ms (one had 6) | 6 to 63 ms |

The rows with 1,000 clients ran in turn on a quiet 32-core machine. The first of the old kills began in a storm that had started by itself. One new run of six misses the bar of 1.2; pings are most of the excess.

The gains were not all taken apart. Without the rule about the topology, on four cores that were far too few for 1,000 clients, a kill went from 20.5 to 5.0 commands for each call, with 2,800 dials both times.
With it, on 32 cores, dials fell from 1,449–8,660 to 203–340. The last row is the redial's alone.

| Option | Result |
|---|---|
| A token bucket: one `LOCATE` in 50 ms for each client (a prototype) | It ended the collapse too. But one stalled group can use up the questions that another's failover needs, and it leaves the pings. |
| Raising the backoff's cap to 1 s (an earlier trial) | It halved the storm, and did not end it. |
| Learning the usual wait without the poll in which a pong is seen | The estimate stuck 3 ms too low, and every call caused a ping. |

**What it costs.** A cut from the clients alone is noticed later by the node's usual time of service, if that is above 4 ms, and by half an election timeout at most.
`bench faults cut-clients=500ms` at 5,000 a second, on four cores of a busy machine, shows no difference beyond its noise. The slowest write of three cuts took 25, 29 and 25 ms before, and 26, 26 and 166 after.
Of ten cuts, with old and new running side by side, it took 118, 143 and 221 before, and 246, 83 and 156 after. The cause of the slow cuts was not found.

**What stays.** After a silent cut of under 2 s, the old connection waits for TCP's own retry. While a group has no leader, each client still tries one of its requests every 25 ms.

## Nodes

Above 16 nodes, a host's probes share a budget (`core/probes`). A peer has one question outstanding, for an election timeout at most. Strangers, which need a dial, are probed at two for each timeout after the first 64.
A leader that answers is the only node asked. Smaller clusters are unchanged, since all their connections exist anyway.

The guess was that probes kept a slow fleet slow. **That was wrong, or only a part.** With the budget alone the fleet stayed down, and a profile of 40 nodes put 58% of their time in dialling and accepting, and 7% in the node's loop.
Each link without a beat began a handshake every 200 ms, though the peer's kernel had acknowledged everything.
So a link to a node that is no neighbour now waits up to 10 s while its bytes are acknowledged, and has one handshake outstanding (`transport/redial.go`).

320 nodes on a quiet 32-core machine, with 1,000 plain writes a second at all nodes, were held to 4 cores for 20 s and then freed. Usually they take 19 cores, and the median write 5 to 15 ms. One run each, unless stated:

| The 10 s after | Cores | Packets a second | Writes served |
|---|--:|--:|--:|
| Before | 30 | 712,000 | 10 |
| The budget of probes | 30 | 668,000 | 48 |
| And patient links | 26 | 379,000 | 8,747 |
| And maps asked for in turn (two runs) | 24, 22 | 323,000, 282,000 | 9,013, 9,658 |

With both, the fleet served its whole load after about 5 s, and had its usual latency after about 8. Patient links were not run without the budget of probes.
A fifth of the time then went to decoding maps: a node that no controller had polled asked sixteen peers at once, and each sent one. It now asks them in turn, until one has news.
The whole load was then served after 4 s, and p99 was within 1.5 times the usual after 5. The median was usual only after 6 and 9 s, which **misses the bar of 5 s**. About 70 elections follow the release.
At 80 nodes held to one core, even the old code recovered within a second, so a small fleet does not show any of this.

## Tests that changed

| Test | Change | Where its scenario lives on |
|---|---|---|
| `TestALongRoundTripIsNotTakenForSilence` | Its hand-made link is given its transport. | The same test, with the same checks |
