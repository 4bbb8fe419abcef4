# 311. Verdicts in a surge

With 470 clients and three times capacity, every failover had late verdicts ([263](263-where-the-table-stands.md)). Entry 262 blamed the news and the question, each waiting behind the surge.
The plan was a way of their own for those. A trace of each write, as in [310](310-failovers-among-many-clients.md), showed that **the plan was wrong**: the late writes were waiting for neither.

| A late write had | |
|---|---|
| been sent to the dead leader, found no connection, and then waited up to 900 ms for a second turn in the client | It is now sent when the news comes. It has had its turn. |
| waited in the client through the election, and then met an ordinary round of over 400 ms | A round's median was 135 ms, nearly all of it inside the nodes. And clients sent 90,000 `LOCATE`s a second, about as many as calls were served. They now send 7,000. |

With fewer packets, the news took 15 to 25 ms, and a question 20 to 100. The election itself took up to 600 ms, since each of its messages waits for a node's round.

## Measured

`overload-kill=5s --clients 470 --node-cores 3 --capacity 83000`, two at once on a quiet 32-core machine. All have [the floor](301-a-floor-under-the-window.md).

| | Late verdicts | The last, ms | The last election, ms after the kill | Caught writes settle: median, ms | Served, % |
|---|---|---|---|---|---|
| Before | **8** | 556 | 491 | 508 | 148 |
| The changes of 310, and no second turn | 0; 0 | 263; 358 | 264; 456 | 392; 535 | 113; 133 |
| …and shut doors | 0; 0; **29** | 389; 253; 478 | 631; 408; 455 | 527; 426; 620 | 129; 142; 145 |
| **…and short rounds (kept)** | 0; 0 | 360; 253 | 192; 275 | 395; 418 | 128; 133 |
| …and both | 0; 0 | 394; 358 | 264; 193 | 444; 331 | 117; 126 |

Without the floor, and before all this, one run had 299 late verdicts. With only the fewer packets, one had 64. The one run before served the most; runs of one build differ by as much.

**Short rounds.** For 400 ms after a group has lost its leader, a node reads from clients for 3 ms a round, and not 20. Clients wait longer to be read, and elections end in about half the time. For 100 ms it gained little, since the election outlasts that.

**Shut doors** (adc66187) had an overloaded client refuse new reads and holds while a failover held up any of its calls. I expected the queues to be gone within a round.
They were not, presumably since confirms go on, and a round with 64 groups is long however little it holds. It was removed.

## A full link is still late

With 200 clients behind 150 Mbit/s, 67 verdicts were late, the last at 1.4 s. With shut doors 27 and 56 were, and 10 with short rounds too, and the last at 0.9 to 1.3 s.
The nodes answer within 25 ms there. A reply then takes 130 ms to arrive, and one in a hundred 700, with or without a fault: the link drops packets, and TCP resends them.
News that four nodes push on four connections still took 600 ms to reach one client in a hundred. So a fifth connection would not help, and was not built. Only windows that shrink on the loss of packets would.

## Other late answers

**The rolling upgrade's 55 calls** ([279](279-the-scripts-of-plain-writes-again.md)) came again as 31, with that seed. The upgrade has no part in it. The three that the audit printed were at one of two nodes that were cut off together for 877 ms.
Both took 480 ms to give up their leaderships, on this busy machine. By the code, only then do the 500 ms begin after which a node says `unknown`. The cut healed first, and reconnecting took 150 ms more. It is not mended.

**A woken node with 30,000 unread, and encore-1** ([277](277-reading-past-a-command-that-waits.md), [278](278-one-deadline-is-not-built.md)) are unchanged. The first was not run again.
Entry 278 would exempt quick scripts until one proves long. By then the others' verdicts may be overdue, and the pipeline of that test takes a second even if all are quick. That weakens the promise, so it was not built.
