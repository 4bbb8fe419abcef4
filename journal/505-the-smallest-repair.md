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

## The changes

| | Where | Test |
|---|---|---|
| For a second, a client takes a node that it has not been using on trust for at most twice the allowance of its usual one | `Outbox.trustAtMost` | TestAClientTrustsAnIdleNodeNoMoreThanTheOneThatItLeaves |
| A shed hold is ordinary work | `goesFirst` | TestAHoldThatWasTurnedAwayDoesNotGoFirst |
| A shed confirm keeps its place in the window | `keepsPlace` | TestAConfirmThatWasTurnedAwayKeepsItsPlace |
| The first lane passes the window by one confirm for each 50 ms since its oldest call, up to a cost of 1,024 | `Outbox.overdraft` | TestConfirmsThatHaveWaitedPassTheWindow |
| Up to that cost, a full node sheds no confirm | `intake.decide` | TestAFullNodeTakesConfirmsUpToTheOverdraft |
| The total has room for the shares that the node has assured | `Governor.Total` | TestANodeTakesTheSharesThatItHasAssured |
| The margin before a deadline grows by three rounds, to 1.6 s at most. No write is sent in its second half | `lastMomentAt` | TestNoWriteIsSentWithoutTimeToLearnItsFate, TestLongRoundsBringACancellationForward |
| A judge's period ends at 256 served *or offered.* A client among thousands was never served so much, and refused nothing | `Judge.Hear` | TestAClientThatIsHardlyServedProvesAnOverload |
| An origin does not cancel a confirm that is within its client's credit ([397](397-confirms-in-a-cancelled-backlog.md)) | `cancelIfDue` | TestACaughtConfirmWithinItsClientsCreditIsNotCancelled |

TestInAnOverloadOnlyOrdinaryRequestsAreClearedFromTheQueue needs a confirm to wait for 4 s. Its window is now filled by one write that is larger than the overdraft.
