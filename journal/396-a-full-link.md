# 396. A full link

**The problem.** When 200 clients fill a link of 150 Mbit/s and a leader fails, hundreds of verdicts are late, by seconds ([262](262-full-links-and-moving-homes.md), [311](311-verdicts-in-a-surge.md)).
A trace at one node showed why. The link's buffer of 50 ms was always full, and TCP sent 10 to 20% of its segments again. Requests stayed 12 ms in the node, and replies 20 to 50 ms in its sockets.
So the node reported about the window's target. **The signal that we had settles only where packets are being lost.**

## Four designs

Each run is `overload-kill --capacity 45000 --clients 200 --client-link 150 --node-cores 4`, on ten cores of a quiet 32-core machine. The designs are in 04e36410.

| | Late verdicts | The last, ms | Served, % |
|---|---|---|---|
| Before | 535; 308; 387 | 1,769; 2,722; 2,073 | 112 to 113 |
| TCP does not double its timeout on a thin stream | 243; 268; 351 | 2,228; 2,698; 2,398 | 110 to 111 |
| The node reports 30 ms of queue for each 1% of loss | 132; 57; 1 | 605; 560; 598 | 118 to 120 |
| In a proved overload, the client takes its grown round for a queue | 212; 168; 60 | 1,002; 1,067; 870 | 117 to 119 |
| …and at all times | 0; 0; 0 | 154; 155; 128 | 132 to 133 |
| **After losses, the node reports twice the growth of TCP's round trips** | 0; 0; 0 | 200; 93; 126 | 124 to 126 |

The last four also dropped the window's floor while the link's queue was long.

- **Loss alone swings.** The report went between 13 and 200 ms, several times a second.
- **The proof of an overload comes too late,** presumably since the windows have swollen by then.
- **The client's rule at all times is the best here, and cannot be kept.** It takes jitter, and a client's own lag, for a queue. That is the cause of the refusals that [220](220-one-window-for-each-node.md) ended. We did not measure it again.

## What tells a full link from a slow one

The kept design needs to know that packets are lost. Two signals failed, on six cores of a busy machine:

| Signal | |
|---|---|
| Segments sent again, less those that the client reported twice | It showed 3 to 7% on an idle link, probably from probes for late acknowledgements, and 44% as jitter ended. |
| The client lacks a segment and has a later one | It stayed at 0 in both of those cases. But jitter that reorders packets showed 20%, and 43,715 calls were refused at 80%, against none before. The benchmark's jitter keeps the order, so that took a patch. |
| **That, unless TCP has seen reordering as often** | Reordering showed in 11 to 18% of the looks with that jitter, and in at most 2% on a full link. |

So a link is full once one look in 32 finds a segment missing. The wait in sockets and the growth of round trips then count twice, and that weight fades in 8 s. It is all in `front/shared_link.go`, and clients are unchanged.
The floor stays: without it the link's queue swung between 17 and 50 ms, and overflowed again. Counting the wait in sockets too shortened the first overflow from about 2 s to 1.2, in one trace of each.

## Measured

The same build with the rule off and on, in turn, on the quiet machine. Three cases ran side by side.

| Late verdicts | Off | On | The last, ms: off | On | Served, %: off | On |
|---|---|---|---|---|---|---|
| 200 clients, 3 times, a kill | 473; 329; 304 | 0; 0; 0 | 2,420 | 310 | 113 | 123 to 125 |
| …10 times, a freeze | 684; 783; 474 | **7; 2; 4** | 3,022 | 642 | 122 to 123 | 134 to 138 |
| 470 clients, 3 times, a kill | 1,158; 594; 1,049 | **41; 14; 3** | 3,806 | 804 | 100 to 109 | 109 to 110 |

| What it might cost | Off | On |
|---|---|---|
| Refused at 80% with jitter; with jitter that reorders | none in 3 runs; none | none; none |
| One node loses 5% of its packets: the slowest write, ms | 127; 74; 84 | 89; 134; 113 |
| `hot-link` with 48 clients: thousands refused | 114; 74; 0 | 83; 158; 109 |
| `hot-link-zone`, likewise | 44; 0; 0 | 0; 48; 0 |

`hot-link` looked worse, so it ran sixteen more times each way, with 48 and 200 clients, on a host that withheld much time. Three runs refused calls with the rule off, and one with it on. So no cost is shown.

**What is left.** A surge still overflows the link for its first second or two, since windows double until the first loss. The slowest verdict of the whole surge is 1.2 to 2.5 s, where it was 2.7 to 5.5.
The late verdicts that remain probably belong to that overflow, and were not traced. A network that has long jitter and also really loses over 3% of its packets passes for full, and windows then fall towards their floor. No run was on separate machines.

With four clients the rule does not apply, and [the table](../results/overload.md) has hundreds of late verdicts there. None of these designs was tried with so few.
