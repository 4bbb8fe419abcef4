# 304. The table of overload, with the node as judge

[The results](../results/overload.md) have one to three runs of each case, and not the five that the target asks for.

| Target | | Designs measured |
|---|---|---|
| Nothing refused at 80% | Held in all 38 runs. 1b9dac7c refused in five of ten. | [The node's judge](302-the-node-proves-an-overload.md) |
| 21,000 pending holds | Held in three runs. **Missed on slow links.** | [A further room](189-a-new-leader-takes-over-the-total.md), and [the gift that a shed takes back](261-a-new-leader-is-not-overloaded.md) |
| 90% served, the median refusal, usual again | Held in all 18 surges. | |
| No less served than 1b9dac7c | **Missed** in one run of six with four clients, and in both with 16 KiB and 200. | For four, [two](303-a-surge-from-four-clients.md). For 16 KiB, [two](262-full-links-and-moving-homes.md), but not on this build |
| No confirm refused | **Missed** once, by two calls. They were probably [cancelled when their verdicts were due](bugs/rescue-1-a-resent-write-was-cancelled.md). | One |
| No late verdict | Held with 4 and 200 clients and small values. **Missed** with 470, on a full link, and once with 16 KiB. | [Several](262-full-links-and-moving-homes.md) |
| A cold start | Held in three runs. | |
| A woken node | Not run: the benchmark has no such kind. | |

## Pending holds on slow links

With a round trip of 20 ms between zones, on six cores of a busy machine, the last hold committed after 745 and 787 ms, against 169 without. A trace counted about 30,000 sheds for the 21,000 holds, where five servers had seen five for each.
The first hold committed 325 ms after the election, and the rest followed as the new leader's total doubled. Sending less at first would spare the sheds, but not those rounds. Nothing was changed.

## What the judge costs

More writes wait when a leader fails in a surge than with 1b9dac7c, and more of those are refused afterwards. Our guess is that a proof takes longer among hundreds of clients, so that its backlog is still there two seconds into the surge. That was not traced.
