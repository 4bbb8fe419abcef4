# 69. A quiet fleet

The figures are for 320 nodes and 64 groups on one 32-core machine that was busy with other work, at a load of 25 to 80. They are from
`fleet.py` (`results/one-machine-fails/fleet.py` at 69a0d942), a few runs each, and show directions only.

## The start

**Problem.** After [journal 61](61-one-view-of-health.md), 320 nodes usually never became ready. A node had 1,247 open files where it had had 23.
There were three causes. Each opens connections, that work makes nodes silent, and silence opens more connections.

1. Every node asked every group for its members.
2. A node with silent neighbours searched for all 64 groups, with 20,000 messages a second.
3. A restarted replica without a leader asked a new node each tick whether its group had been recovered.

**Choice.** Above 16 nodes, the first and the third go to eight hubs, once in each election timeout. Each round of eight attempts has other hubs,
since the first may all be in a zone that is down. A group without a request in the last 50 timeouts is not searched for.
Mending only one of the first two was tried, and the fleet still did not start.

**Costs.** A node that is cut off takes 2.5 timeouts to answer `unknown` for a dormant group, and then answers at once.
An old member that returns after a lossy recovery asks five nodes a second, not fifty. Every running node has the new map, so one answer is enough.

## The first reads

**Problem.** A healthy node of a fleet that was ready sometimes refused many of its first reads. This seemed to come from the hubs, but 218c404 does it too.

The founding map names no leaders, and the next may be 10 s away. So the first request for a group asked all five members. With requests for 64 groups,
one thread opened or accepted about 770 connections. If that took 150 ms, the node began to try relays, each of which connected to all 320 nodes in turn. Reads are refused after 350 ms.

Opening them was slower than expected, too. Linux doubles a process's table of open files when it is full, and the call that finds it full waited for 14 to 40 ms.

**Choice.** The reply that tells a starting node the members also names the leader, so a first read needs two connections for each group. And a node grows the table to 4,096 entries when it starts.

| Each node reads, then writes, a key of every group at once | Nodes asked | Nodes that refused | Slowest 64 commands, ms |
|---|---|---|---|
| 218c404 | 20 | 2 | 423 |
| Hubs and dormant groups | 20, 20 | 2, 1 | 813, 494 |
| The leader in the reply | 30, 30 | 0, 0 | 254, 286 |
| And the larger table | 30, 30 | 0, 0 | 69, 230 |

With all of this, ten starts of ten were ready in 2.0 to 2.8 s, and none of 40 nodes refused in any. In three more starts all 320 nodes were asked, and none refused.
The slowest 64 commands took 381 ms, so a machine that is busier still could bring refusals back.

Not chosen: a longer wait before a refusal would break the promise of two timeouts. Sending all first requests through the hubs would put clients' load on eight nodes.

## Idle connections

**Problem.** Connections never closed, so a leader in time had 1,300. A link whose peer had fallen silent dialled five times a second for ever, with nothing to send.

A close means that a process has died ([journal 20](20-peer-connections.md)), so the sender cannot simply close.

| Option | Why not, or why |
|---|---|
| The receiver closes | A frame that is on its way is lost. |
| The sender writes a goodbye, and closes | If the goodbye is lost in a partition, the receiver later gets a reset, and takes it for a death. |
| **The sender writes a goodbye, and the receiver closes** | The goodbye follows the last frame, and TCP repeats it. The next frame dials anew. |

A lane ends so after 30 s without a frame, or after 2 s if its peer is silent, which also ends the dialling. A dial that fails is repeated after 20 ms,
doubling to 200 ms. A longer wait would make a node say `unknown` after a cut has healed.

After 60 nodes had each used every group, the most open files at one node fell from 702 to 30 within 35 s, and nobody was suspected.

Lanes between neighbours neither close nor back off. Neighbours are few, and an election cannot wait for a dial. The node names them to the transport,
so that this does not depend on how often they ping.

**Cost.** The first request after an idle time waits two round trips each way for its connections. A node without a connection from a leader is not told of
its death, and finds out after a quarter of a timeout.
