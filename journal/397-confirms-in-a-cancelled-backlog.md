# 397. Confirms in a cancelled backlog, and 470 clients

## Why a few confirms are refused

With 470 clients, a freeze in a surge refuses a few confirms or releases: up to 19 here, and once 31 in [the table](../results/overload.md). A print of their outcomes showed `not-applied cancelled` in all 28 that we read.
That is what [rescue-1](bugs/rescue-1-a-resent-write-was-cancelled.md) left: a node cancels a resend with [its backlog](104-a-backlog-in-time.md), and the client cannot replace an ID that its caller chose. The generator chooses its IDs.
A caller that lets the client make them sees no such refusal.

The second design (59f3ceb7) has the node spare whatever has the form of a confirm. Both ran side by side on a quiet 32-core machine, as `overload-freeze --capacity 130000 --clients 470 --node-cores 3`.

| Six runs | Confirms and releases refused | Late verdicts |
|---|---|---|
| As it is | 6; 3; 19; 6; 19; 13 | 370; 937; 126; 968; 314; 1,136 |
| Confirms are spared | none | 189; 45; 434; 0; 0; 967 |

So the cause is proved, and sparing ends it. **It was not kept.** Cancelling is what bounds a backlog's verdicts, and any client may send a backlog that is all confirms. The brief's promise comes before this target. That cost is argued, and not measured.
The next design would spare only a small cost of them in each election, and send those without credit.

## A shorter round for 470 clients

Among 470 clients a verdict is late because a round is long ([311](311-verdicts-in-a-surge.md)). One of [the trials for a full link](396-a-full-link.md) also applies here: in an overload, the client takes 70% of its grown round for a queue.

| Three times 130,000 a second | Late verdicts: as it is | With that rule | Served, %: as it is | With that rule |
|---|---|---|---|---|
| A kill | 0; 1; 1 | 0; 0; 0 | 125; 146; 153 | 118; 142; 160 |
| A freeze | 231; 0; 8 | 0; 0; 9 | 163; 149; 133 | 120; 110; 119 |

It serves a fifth less in a freeze, and still has late verdicts, so it was not kept. The same freeze had far more late verdicts in the sitting above, on another host and a build that was twenty minutes newer. We did not find out why.

**Since then,** [505](505-the-smallest-repair.md) spares the confirms that are within their clients' credit.
