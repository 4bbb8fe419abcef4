# 221. Fewer packets from many clients

## The problem

With hundreds of clients nearly every call is a packet, and packets take much of a node's time. A connection lingered only with six commands unanswered, and for at most 4 ms.
At 80% of their closed loop, such clients refused calls with no fault at all.

## Options

| | |
|---|---|
| The node names a gap, from the number of its clients | A fifth number in the push `credit`. It applies to an idle node too. |
| **The client lingers for half of the queue that the node reports,** up to 25 ms | Nothing new on the wire, and no cost while the node has no queue. A connection whose packets are full hardly waits. |

In both, questions about writes, pings and searches pass the gap.

## Measured

Five nodes shared four cores of a 32-core machine, and the clients had twelve. Data was in memory. The host withheld from 0 to 62 core-seconds of a run, which changes the figures a hundredfold, so compare only within a column.

| Thousands refused at 80% | 200 clients, and a kill | 470 clients |
|---|---|---|
| Without | 625; 50; 7.6 | 61; 2.2; 15 |
| A gap of the whole queue | 499; 0.2; 1.7 | 10; 0; 0.2 |

The gap won all six pairs. Those runs also had a later search for a leader, which was not kept. With [a longer target](226-a-longer-queue-before-a-refusal.md), half of the queue without that search did as well as both, so half was chosen.
By itself, on a noisy host, that build won five pairs of six, but **the gain is smaller than the range:**

| Thousands refused at 80% | 200 clients, and a kill | 470 clients |
|---|---|---|
| Without | 668; 178; 360 | 227; 166; 187 |
| Half of the queue | 125; 219; 351 | 113; 151; 169 |

The two options then ran in turn on a noisy host, both with the growing target of that entry. Neither won, so the simpler stays.

| | The client's rule | The node's gap |
|---|---|---|
| 470 clients, closed loop, thousands a second | 120; 95; 158 | 122; 118; 104 |
| 470 clients at 80%, thousands refused | 50; 138; 50 | 51; 35; 15 |
| 200 clients at 80%, and a kill | 381; 128; 37 | 125; 216; 159 |
| 200 clients at 64,000 a second, write p99 in ms | 105; 131; 103 | 117; 113; 113 |

Neither shows a gain in the closed loop, which was 139,000 without a gap in another sitting.
