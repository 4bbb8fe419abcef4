# 505. The smallest repair of the windows

**The problem.** With 470 clients on one hot group, and nodes that stall, thousands of confirms waited out their 10 s, and hundreds of writes ended as `Unknown` ([surge-1](bugs/surge-1-confirms-waited-out-their-timeout.md)).
Twelve patches had been tried one at a time, and most failed. This time each step began with a trace of the slowest confirms. Five nodes shared one core of a noisy machine.

## What the traces showed, in order

1. **A flood at every node that a client had not been using.** Its outbox began with an idle node's allowance of 4,096. When the leader stalled, or reads were spread, each client sent its whole backlog there.
   Nodes shed up to 26,000 requests a second, and the rest stayed 1 to 2.6 s. The report then cut all windows to one.
2. **The shed holds joined the confirms' lane,** by the thousand in one client.
3. **The node's total followed what it served, down.** It was 200 ms of recent work, while stalls made answers take 300. So it was always spent, and a full node also withdraws [the floor](301-a-floor-under-the-window.md).
   470 windows of one request, in a round of 250 ms, are the 2,000 calls a second that had been seen. Sixteen clients have no flood, and never fill the total.
4. **Confirms were shed again and again,** at the node's intake, and in its origin behind one resend that waited for a second credit.
5. **Equal windows starve a client that has won many holds.** Its confirms had a window of two, while other clients sent new holds.
6. **A waiting confirm changed queues** whenever a stalled node seemed silent, up to six times, and began anew in each.
7. **A stuck group escaped its window.** No outbox counts it, so that other groups can go on, and it may have a cost of 256 out. In a node's stall every client's group is stuck, which is a second flood, of 120,000.
   Its backlog also waits where no judge of overloads sees it. A hot group at a home passed for stuck after 100 ms, however long the round was. Clients then stopped refusing, and held 490,000 calls.

## The changes

| | Where | Test |
|---|---|---|
| For a second, a client takes a node that it has not been using on trust for at most twice the allowance of its usual one | `Outbox.trustAtMost` | TestAClientTrustsAnIdleNodeNoMoreThanTheOneThatItLeaves |
| A stuck group keeps to twice its window. At a home, it is stuck only after two rounds | `hasRoom`, `burdens` | TestAStuckGroupDoesNotEscapeTheWindow, TestALongRoundAtAHomeIsNoStall |
| A shed hold is ordinary work | `goesFirst` | TestAHoldThatWasTurnedAwayDoesNotGoFirst |
| A shed confirm keeps its place in the window | `keepsPlace` | TestAConfirmThatWasTurnedAwayKeepsItsPlace |
| The first lane passes the window by one confirm for each 50 ms since its oldest call, up to a cost of 1,024 | `Outbox.overdraft` | TestConfirmsThatHaveWaitedPassTheWindow |
| Up to that cost, a full node sheds no confirm | `intake.decide` | TestAFullNodeTakesConfirmsUpToTheOverdraft |
| The total has room for the shares that the node has assured | `Governor.Total` | TestANodeTakesTheSharesThatItHasAssured |
| The margin before a deadline grows by three rounds, to 1.6 s at most. No write is sent in its second half | `lastMomentAt` | TestNoWriteIsSentWithoutTimeToLearnItsFate, TestLongRoundsBringACancellationForward |
| A judge's period ends at 256 served *or offered.* A client among thousands was never served so much, and refused nothing | `Judge.Hear` | TestAClientThatIsHardlyServedProvesAnOverload |
| An origin does not cancel a confirm that is within its client's credit ([397](397-confirms-in-a-cancelled-backlog.md)) | `cancelIfDue` | TestACaughtConfirmWithinItsClientsCreditIsNotCancelled |

TestInAnOverloadOnlyOrdinaryRequestsAreClearedFromTheQueue needs a confirm to wait for 4 s. Its window is now filled by one write that is larger than the overdraft.
TestAGroupThatDoesNotServeGivesUpTheWindow expected a stuck group to reach exactly 256, and now expects exactly twice its window. TestAStalledGroupHoldsUpNoOtherAtItsHome still checks the 256.

## Measured

470 clients offer 100,000 calls a second to one group, and each node stops for up to 200 ms about every 400. Runs of one build differ by a factor of two, so only the large steps count.
The changes were added in this order, with surges of 10 s. None was measured by itself, except the first.

| | Slowest confirm, s | Thousands served a second |
|---|---|---|
| Before | 9.9, and 257 timed out | 10 |
| Shed holds are ordinary | 7.3; 8.6; 6.4 | 20; 11; 15 |
| …a confirm's place, the overdraft, no shed confirm, and an allowance that is borrowed until the first answer | 4.3; 8.3 | 9; 10 |
| …borrowed for a second | 3.6 | 14 |
| …the total | 3.9; 9.6; 4.0 | 19; 12; 15 |
| …on a later base, with [one home](515-one-home-whatever-happens.md) | 9.9, and 515 `Unknown` | 12 |
| …a long round at a home is no stall | 3.2; 5.3 | 14; 12 |
| …a stuck group keeps to its window | **1.7; 1.5** | 18; 18 |

In the last row nodes shed 44 requests in a whole run, against thousands a second. The finder's script, of 15 s, ran in turn on 8ad1ede0 with and without all this. No answer was wrong.

| | Without | With |
|---|---|---|
| `Unknown` | 192; 227 | none |
| Confirms and releases that timed out | 9,256; 16,441 | none |
| The slowest, s | 15.0; 12.2 | 2.3; 1.8 |
| Thousands served a second | 5.9; 15.0 | 12.7; 9.0 |

Without the changes the generator lagged by seconds, under the calls that it held. A third run with them served 20,200. So a gain in what is served is not shown.

## What failed

- **Lifting the borrowed allowance at the node's first answer.** A node counts its clients as it serves them, so its first answers still name an idle node's allowance.
- **Sparing confirms up to twice the total.** A flood was far beyond that.
- **An overdraft by the time in the present queue.** Confirms changed queues before it had grown.
- **A full node that keeps the floor.** With the larger total it changed nothing in the model.
- **Counting losses as saturation:** see [surge-3](bugs/surge-3-a-full-link-to-the-clients.md).

[The patch](patches/505-switches.patch) has a switch for most of these changes.

## The cost, and what stands in the way

A node may hold 400 ms of its best rate, where it held 200 ms of its present one, and each client may add an overdraft. A write that is open 1.6 s before its deadline can be cancelled, where it had until 0.4 s.

Verdicts in a surge with a freeze are still late on such nodes, so [P1](bugs/P1-late-verdicts-in-a-surge.md) and [K43](bugs/K43-slow-answers-as-a-surge-begins.md) stay open.
470 clients are served about half of what 16 are. Five nodes use their whole core at 6,000 calls a second, and system calls take 30% of it in the surge. A round of 100 ms or more is then no window's doing, but is reported as a queue.
Only the node can tell those apart, and a window cannot be under one request. That needs another design.

In `surge-freeze` with 470 clients and nodes on one core, 2 and 57 held writes were late with these changes, and 5 and 11 without. The generator lagged in the former.
Neither build had a confirm refused there, so the sparing is shown only by its test, and by 397's runs. It had no bound, and [has one now](548-a-check-of-the-changed-tests.md#a-promise-that-had-got-weaker).
