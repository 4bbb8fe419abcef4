# 262. Full links, moving homes, and late verdicts

Five nodes shared four cores of a quiet 32-core machine, and the clients had twelve. A trace gave each window's state, each proof of an overload, and every step of a late write. One run each, unless a cell has two.

## A full link

A thousand connections share 150 Mbit/s, and a buffer of 50 ms. The link drops the packets of some, and only their replies wait in the node's sockets. The others see no queue, and widen their windows.
Rounds took 474 ms, and the windows held about twenty times what the buffer does. A late write had simply waited for TCP to resend.

| Three times capacity, and a kill | Late verdicts | The last, ms | Usual again, s |
|---|--:|--:|--:|
| Each connection's own wait | 1,970 | 5,062 | 3.0 |
| In an overload, the client takes a way that has grown for a queue | 1,133 | 2,907 | 1.3 |
| The node reports twice the mean wait of all connections, and shrinks allowances by it | 132 | 2,773 | 0.4 |
| Both | 97 | 1,212 | 0.5 |
| Eight times the mean | 32 | 893 | 0.7 |

**None meets the promise.** A reply waits in a socket only once packets are being lost. And jitter makes replies wait too: with twice the mean, 16 KiB values had 153 refusals at 80%, against none.
So the node reports the plain mean. It left 246 to 339 late ([the results](../results/overload.md)).

## Late verdicts without a full link

The traced writes were at the dead leader, or at a home that had passed them to it. Their question took 150 to 300 ms at a saturated node, after the news of the election had taken as long. So the last verdict is four to seven mean rounds.

| A kill in a surge: late verdicts; the last, ms | As in [260](260-packets-are-no-queue.md) | A long way counts as a queue | Packets excuse 33 ms |
|---|---|---|---|
| 200 clients | 2; 531 | 3; 922 | 5; 550 |
| 470 clients, three cores | 254; 1,366 | 13; 527 | 1; 411 |
| 200 clients, 16 KiB | 14; 690 | 27; 688 | |
| …served, % of the closed loop | 125 | 180 | |

The second column's rule could starve a client whose network slows during an overload. What was kept is bounded: the node's queue counts for up to three times as much, and for nothing if it has none.
With 16 KiB and a target of 35 ms, no verdict was late, and 189% was served.

## A surge from four clients

| | 1b9dac7c | A target of 50 ms | 80 ms |
|---|---|---|---|
| Served, % of the closed loop | 208; 229 | 157; 187 | 202; 215 |

Consensus gains from larger batches too, and the node does not count that. A target of 60 ms already fails three tests of the model, among them fair shares, so 50 stays, and **this row is missed.**

## A new home passed for a surge

After [homes](265-homes.md) came, a pause or jitter at 80% refused 73 to 1,332 calls. Of 154 traced proofs, all were by fast growth, and those that I read were 170 to 490 ms old.
A client's whole load had moved to one node, whose window had only known a fifth of it.

A group now takes its share of the window along, and a node's first 600 ms of answers prove nothing. On six busy cores, four runs had refused 648 to 11,047 calls. With the share, three refused 5,814, 0 and 0.
Demanding an age of 400 ms from small clients as well delayed real proofs, and only 52% of the writes that a failover caught committed in the model. It was not kept.

## The generator

It now prepares 400 ms of a surge's calls, as the later proof needs, and `compare/overload.sh` gives the nodes three cores in surges of 470 clients. The lag at an election was then 27 to 177 ms, where it had been 1.3 to 2 s on four cores without homes.
