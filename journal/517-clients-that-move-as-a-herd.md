# 517. Clients that move as a herd

It changes the rules of [357](357-homes-for-hot-groups-and-weak-hosts.md). Both causes have one form: all clients get the same news, and all act on it.

## They left a slow home together

On 15 servers, the three survivors of the hottest cell had room for a silent zone's load, yet 98,000 calls were refused. One survivor sent 321, 119, 48 and 18 MB in successive seconds, and then the next was emptied.
A client left its slowest home with the chance of the lag to 500 ms, so after a failover's backlog all left at once. All then kept away for exactly 20 s, and came back together.

A model has 470 real `HomeChooser`s, three survivors with queues, a backlog of 400 ms at the start, and replies that are as old as their queue. Each cell is the longest backlog from 3 s on, in ms, and the least share of the clients that a node had.

| The most that leave at a review | None while the lag shrinks | Away for | Nodes alike, 20% of room | One weak | 10% of room | One at 30% of the others |
|---|---|---|---|---|---|---|
| All, as it was | | 20 s | 484; 3% | 306; 6% | 837; 1% | 975; 0% |
| All | | 5 to 20 s | 494; 3% | 336; 4% | 842; 1% | 700; 1% |
| 4% | | 5 to 20 s | 349; 23% | 547; 17% | 1,016; 20% | 3,267; 12% |
| 8% | | 5 to 20 s | 78; 23% | 139; 18% | 572; 21% | 900; 7% |
| 15% | | 5 to 20 s | 81; 22% | 106; 16% | 397; 18% | 1,823; 5% |
| 8% | yes | 5 to 20 s | 153; 27% | 509; 21% | 495; 24% | 1,129; 11% |
| **15%** | **yes** | **5 to 20 s** | 48; 26% | 189; 21% | 297; 27% | 326; 11% |
| 30% | yes | 5 to 20 s | 67; 27% | 65; 21% | 401; 19% | 250; 9% |

A sixth was chosen. "A few per cent" was the first guess, and is too slow for a node that really is weak. Without the first backlog, the fixed 20 s alone gave 953 ms in the last case, against 126.
TestTheSurvivorsOfAZoneShareItsClientsWithoutSwinging is that model.

Not built: nodes that name their shares. It needs a measure of a link's room, which a node does not have until the link is full.

## They avoided every node that had lately stalled

Nodes told clients to avoid a neighbour for its whole probation, 1 to 8 s, and clients stayed away for 2 s more. On noisy hosts that was most nodes, and one got nearly all clients.

- A node now names a neighbour only for an election timeout after suspecting it.
- Clients return over as long as the trouble lasted, up to 2 s.
- While one of the last three stalled, the other two named only themselves. Clients took the two dead nodes for well, and moved their requests there. An accusation now stands while its author names itself.
- One of a crowd doubts a home that answers only after its turn, and not after 100 ms.

With the first command of [516](516-how-long-to-wait-for-a-silent-leader.md), these four together took the median of the slowest writes from 872 and 1,016 ms to 630, and the resends from 6,000 a second to 2,100. They were not timed apart.
[A first try](patches/517-probation-only-for-a-lone-node.patch) named a node on probation only if it was the only one. It was named anew whenever another's probation ended, and was dropped.

Leaders herded in the same way, since no node on probation could be a successor. That now holds only if a majority is left. The busiest node led 9.7 of 22 groups on average, against 9.4 to 11.2, so **this gain is not shown.**

## A zone's only node took a share of another zone's clients

Five replicas lie in three zones as two, two and one, and clients prefer their own zone. So the lone node has a third of them. When a pair was silent it got a third of those too, and had 44%.
It now comes last among the other zones' nodes, unless the client has left a slow one. Each survivor then has a third. In the model, for two seeds:

| The longest backlog in the first 3 s; afterwards, ms | Before | Now |
|---|---|---|
| Nodes alike | 515; 52 and 516; 50 | 398; 0 and 397; 0 |
| The lone one is weak | 604; 89 and 637; 69 | 398; 77 and 411; 123 |
| 10% of room | 717; 262 and 720; 290 | 415; 236 and 426; 278 |
| The surviving pair is weak | 515; 233 and 484; 319 | **700; 378 and 641; 507** |

The last row is the price. The model begins with 400 ms. None of this entry's rules for leaving a home had run on separate machines when it was written.
