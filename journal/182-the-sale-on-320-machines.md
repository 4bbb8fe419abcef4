# 182. The sale on 320 machines

**The question.** Does the customer's whole sale hold on the customer's fleet: 320 servers with one replica each, 30,000 connections, 50M keys and 2.4M operations a second, past the retention?
At the peak, leaders die with 20,000 holds pending, leaders are cut off with readers attached, and all 64 groups move a replica at once.
[Twenty servers](168-rehearsing-the-fleet.md) showed the hottest groups. They could not show the hubs, the controller and the clients at full size, or whether one group's failure disturbs the other 63.

## The run

The plan `fleet` ran once, at fd60c843, for 410 s: 48 generators with two clients each, and `SpreadReads`. The report is `results/machines/fleet.txt`.
No answer was wrong or stale, no sampled write was lost, and the 64 moves ended in 31 s with all 192 verdicts. **But the sale did not hold.**

| Missed bar | Figure | Cause |
|---|---|---|
| Nothing refused | 5.5%, also with no fault | A bug in the client, which the slow way to the nodes set off |
| p99 within 42 ms | Never, since a refusal counts as that. The median was 50 ms, and the floor's 4.5 | The same, and the slow way itself |
| Writes settle within 200 ms, in all four faults; other groups' p99 in the first kill | Never | Refusals were over 1% before any fault, so these say nothing about failover. Nor would we rely on the two like bars that were met, from 163 ms |
| No verdict late | 633,970 took over 400 ms | Of 194 sampled before the faults, 174 were in the four hottest groups, from 42 generators. We guess that they waited for credit |
| The history passes | 889 verdicts came over two timeouts after an election | Not found: [see below](#the-late-verdicts-and-the-pending-holds) |
| The pending holds commit | 20,822 and 20,140 of 21,120, within 730 ms | Likewise |

Sampled figures below are of the 333,044 operations in the histories before the first fault.

## The time was spent between the clients and the nodes

**Shown.** The hottest group's leader kept a write for 5.4 ms on average, and its followers a read for 10 to 13. By the metrics from before the faults, no node of the four hottest groups had shed a command.
Yet the quickest generator had a median of 29 ms, and the slowest 158. The other 60 groups were slow too: 27 ms from the one, and 103 from the other.
Over the 48 generators, the median follows their TCP retransmits (a correlation of 0.93) more than their stolen time (0.57).

**The floor does not cover this.** It has the sale's bytes, but in 2,000 probes a second from each generator. The sale sent about 45,000 segments a second: with 640 connections, nearly every operation has its own packet.

**Guessed.** The generators' networks were at their limit of packets: carrying them took 0.7 to 0.95 of a core on those that we looked at. We did not measure that limit, or part the network's time from the generator's own.

## A client that has begun to refuse does not stop

**Shown.** 98% of the sampled refusals were in the four hottest groups, and 70% in the hottest, which had 26% of the sample. 90% came within 2 ms, so the client made them.
At the same leader and in the same minutes, generators differed like this:

| Generator | Its median in the other 60 groups, ms | Refused in the hottest group, %, by half minutes |
|---|--:|---|
| g35 | 27 | 0 throughout |
| g5 | 31 | 0 throughout |
| g7 | 33 | 74, 63, 55, 56, 68, 65, 53, 34, 0, 0 |
| g12 | 34 | 74, 69, 53, 63, 63, 21, 0, 0, 0, 0 |
| g22 | 39 | 0, 0, 0, 0, 0, 0, 45, 64, 58, 70 |
| g14 | 103 | 39 to 87 throughout |

Once a client refuses one request for each eight that are served, it takes the shortest span: 35 ms, with the node's base and the connection's *least* round trip. We put that at 40 to 45 ms here.
A credit grows only while a round is shorter than the span. With rounds of that length it does not, so the client goes on refusing, and its refusals keep the span short.
The rule assumed that a long round is the node's queue, which a short span shortens. A cold group lives on its allowance, and escapes. [The rehearsals](168-rehearsing-the-fleet.md) had medians of about 20 ms.

The model does the same, given a delay that the least round trip does not show. The load is 0.7 C, before and after two seconds at 3 C. Before, nothing is refused. Five seconds after, with a queue of at most 1 ms at the node:

| Delay, ms | 40 | 50 | 80 | 110 |
|---|--:|--:|--:|--:|
| Refused by 96 clients, % | 0 | 0 | 57 | 74 |
| By 24 with the same allowance, whose rate each is nearer the hottest group's | 0 | 33 | 85 | 92 |
| By either, with the slack that is proposed below | 0 | 0 | 0 | 0 |

**Not shown.** The clients recorded neither their spans nor their state, so that is inferred. We do not know what began or ended each spell; g7 refused from the first second of the warm-up.
The five slowest generators had medians of 109 to 158 ms, which is about the longest span. They made 39% of the refusals, and might refuse without this bug.

## Elections without a fault

The servers' logs have 116 elections by suspicion before the first fault, in 44 groups, and 61 after it. Of the 116, the winner had found the old leader slow in 103, and silent in 13.
Its link's lag was 1 to 2 ms, and the log names no other measure. In the worst of the last three seconds, the host took a median of 17% from the old leader, and 5% from the new. It took at least 10% from 77 old leaders, and 25% from 31.
So most were denied time, if mildly. For the other third, figures by the second do not show it. Only two of the 116 were in the four hottest groups, so they do not explain the refusals.

## The late verdicts and the pending holds

All 889 committed, and 884 were holds of the two bursts. Five generators had 876 of them: 286, 239 and 233 in the first kill, and 63 and 55 in the second. So they were a few events: each generator's came in one or a few batches, after 590 to 730 ms.
One of the first three was the slowest generator, and one was losing 22 to 25% of its time. The third, with the latest, had neither trouble, and its other groups answered in 29 to 62 ms meanwhile.
The new leader sent 82 MB and retransmitted 157 segments in that second. We guess at lost packets, for which TCP waits 200 ms; nothing recorded a connection's waits.

The bar of 200 ms was missed by nearly all: the median generator's last hold took about 360 ms in the first kill, and 390 in the second.
Holds failed to commit at 3 generators in the first, 207 of the 298 at the slowest, and at 14 in the second.

## What to try

1. **Let the node say that it has no queue.** It names a *slack* of up to 90 ms, which is added to the shortest span, and is gone once requests queue there for 25 ms. It is built, with its test, at cfe3dad6. It has run only in the model, so it is taken back until the overload cases have run with it.
   Its risk is a queue that the node cannot see, as in its sockets or its link. With all of the queue hidden, at 3 C and with 4 to 200 clients, the model's queue grew from about 115 ms to 225, the last verdict after an election from 235 to between 276 and 301, and the slowest write from about 430 to 790.
2. **Give the floor the sale's packets,** and the generators fewer packets each. Only then is the median the product's.
3. **Record each client's span, round and state,** and time a burst's first round in parts ([170](170-late-writes-are-sent-early.md)).
4. **Count what a mild starvation costs against what an election does,** before changing that limit.

The bug needs no fleet: a few nodes behind a varying delay should show it. No test changed.
