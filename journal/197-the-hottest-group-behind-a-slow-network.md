# 197. The hottest group behind a slow network

**The question.** On 320 machines, clients refused for minutes, and 889 verdicts came late ([182](182-the-sale-on-320-machines.md)). Does that group alone show both, on five servers with 96 clients whose rounds take 40 to 100 ms?
Does the mended client stop refusing there, and where does a late hold spend its time? One machine has no links for a failover's backlog to fill, and its 48 generators would share their cores with the nodes.

Five servers of 8 cores held one group, with TLS and spread reads. Forty-eight generators of 2 cores offered 406,000 operations a second, and 21,120 more holds in each kill.
*With jitter* means that a third of them each had up to 25, 50 and 90 ms added to a round trip, and lost 0.1% of their packets. The 48 runs cost 112 core-hours. No answer was wrong, and no history failed any check but `prompt`. [The reports](../results/machines/hottest-group.txt).

## What is now recorded

- **A client's `Flow`:** its round, span, credit, held requests, and whether it is refusing. The generator logs it each second.
- **A burst's steps:** when its client dialled, sent, asked and was answered, by node.
- **TCP's timeouts, and packets,** for each machine and second.
- **The floor has the sale's packets.** Empty probes make them up. Our first model sent one a millisecond on each connection and answered each. Its median was 64 to 107 ms, where the sale itself had 30, so it was no floor.
  The client gathers commands for up to 4 ms, and a node answers in batches. With both, the floor's median was 10 to 21 ms in eight runs of nine. For the 320 that model gives 43,000 packets a second, where 45,000 were measured.

## The lasting refusals are reproduced, and mended

The jitter began once the clients had connected. Then the servers' packets were delayed by up to 500 ms for two seconds, in which all builds refused about a million.
With jitter from before they connect, the least round trip covers it, and the old build recovered by itself.

| In turn, three times | 72943cd1 | With [184](184-refusals-do-not-choose-the-span.md) |
|---|---|---|
| Refused in the first 3 s | 80,820; 189,859; 230,409 | 0; 0; 0 |
| In 4 s, from at least 3 s after the stall | 540,907; 499,508; 427,579 | 0; 0; 0 |
| In the last 4 s, over 20 s after it | 441,028; 297,747; 357,522 | 0; 0; 0 |

In the first pair the slowest third logged a round of 105 ms and a span of 47, and `refusing`, just as [182](182-the-sale-on-320-machines.md) had inferred. With the mend they logged 125 and 189.

## The late verdicts

**We had guessed at TCP's timeout of 200 ms. That was wrong.** Our sockets have had a least timeout of 20 ms since [73](73-tcp-settings.md), and the peers' were 28 to 88 ms during a kill.
The kill with 7,017 late verdicts had no timeout on any server. And losing 1.5% of the clients' packets made only 4 verdicts late in five kills.

**The new leader takes more than its network carries in the time.** In the bad kills, clients of all delays got their answers at the same moment, 500 to 700 ms after the fault. Two traced clients were served next to nothing for 300 ms, and then refused their queues.
The leader's syncs took under 13 ms meanwhile. Its round trips to its followers doubled, megabytes waited in its sockets, and twice the placement group timed out on the same links. These machines carry about 22,000 packets a second when they are that busy, which the sale alone nearly fills.
We did not catch a whole stall with the sockets watched, so we cannot say which bytes the commits waited behind.

**On the 320 there was a second cause.** The three late generators got their first answers only after 380 to 500 ms, and their late holds were among the last entries that anyone saw. So those were sent in a second round.
A client counts its time for a verdict from when it *hears* of the election. The steps show that a burst's client first dials a follower 40 to 80 ms after the fault, and it then needs four round trips. That is inferred for the 320, whose steps were not recorded.
Dating such news from when it was asked for would refuse those holds in time. It changes every cold client's failover, and was not built.

| Tried, in turn | Kills | The last hold's verdict, ms | Holds that committed | Verdicts later than two timeouts |
|---|--:|---|---|--:|
| With jitter: a new leader takes over its group's total (f5707fb2) | 15 | 367 to 759; over 600 in 8 | 18,223 to 21,120 | **33,902** |
| …and without that | 15 | 310 to 567 | 9,713 to 19,167 | 20 |
| An earlier pair: with | 5 | 437 to 602 | 19,480 to 21,048 | 2,502 |
| …without, and without 74cbb279 and 7758f61a | 5 | 328 to 606 | 14,752 to 20,814 | 7,017 |
| No added delay: with | 23 | 306 to 697 | 19,443 to 21,120 | 10,258, in two kills |
| …without those three, mostly not in turn | 10 | 356 to 570 | 6,594 to 17,937 | 1 |
| …with, and followers never pass reads to the leader | 6 | 400 to 945 | 9,338 to 21,120 | 3,129 |
| …with, and the holds' clients connected to every replica | 6 | 295 to 409 | 19,400 to 21,120 | 9 |
| …with, and peers' receive windows opened to 4 MB | 8 | 315 to 505, against 328 to 388 | 16,787 to 21,120 | 0, against 0 |

- **The take-over trades the promise for commits,** as the room of [168](168-rehearsing-the-fleet.md) did. Our first five kills of each hid that, and we called it harmless. It was taken back after the fifteen.
- **Reads that followers pass on** seemed to cost the leader 10 to 20 MB for each follower, so we expected keeping them to help. It made the first kill of every run worse.
- **A cold link's window is 57 KB** for about 100 ms after an election. Opening it gained nothing.

## Tests

None was changed. `TestAcceptanceRunsAPlanAndJudgesItsRecords` failed 3 times in 16 with four copies on two cores: the holds, sent 2 ms after the fault was due, committed under the old leader.
A signal to a process stops one thread first, and the others serve while it waits for a core. `accept` now stops each thread, and sends the holds after 10 ms, which count in their time. We did not try the two apart.
With six copies it then passed 28 times in 30. The other two had drawn the same addresses, and sold in one cluster. One of them reported 29 wrong answers, which we put down to the other's writes to its seats.
