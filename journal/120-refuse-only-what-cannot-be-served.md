# 120. Refuse only what cannot be served

## The problem

After [110](110-credit-in-a-surge.md), the Go client still refused calls at 70% of capacity: 471 with 200 clients, 223,679 through a kill with syncs of 50 ms, and 2,502 through a freeze with 20 ms between zones.
On noisy machines it refused millions while the servers were half idle ([114](114-five-machines-with-credit-and-the-new-node.md)). With 200 clients in a surge, verdicts took up to 1.1 s.

A throwaway build counted the refusals of each 100 ms by cause, beside the span and the time that requests were out. Nearly all were the client's own.

## Causes

1. **One refusal caused thousands.** It marked the whole client as overloaded for 500 ms, in which every queue of over 10 ms turned requests away, and that renewed the mark. In one trace, 55 requests that had really waited too long were followed by 13,000 that had not.
   An overload now lasts only while over a ninth of a client's requests to that node are refused, and the short queue is half a credit. That is a ratio, with no state of its own, so it ends by itself.
2. **A delay that was no queue shortened the span.** A credit shrinks in each round by span ÷ round. A stall, or the fixed cost of visiting 1,000 connections, raised the mean stay, the span fell to 25 ms, and the credit fell to its allowance while the node had time.
   For clients that keep their credit, the stay now counts only up to three times the quickest write's, since a standing queue delays every write. They may also queue for 100 ms.
3. **The base fell at a failover.** One write that was answered from the outcome table was the quickest, so the span lost the disks' time, and could not learn it again under load. A node that knows its write time now uses only that.
4. **Two credits in a row.** A write that the client's credit had let through waited for the origin's, and was refused after 100 ms. It now skips that. The origin's inherited credit ([104](104-a-backlog-in-time.md)) served the same writes, and is deleted.
5. **An outage's backlog had a span's credit, and one round in which to go.** It now has what the outage would have earned, and up to 4,096 on trust, unless the client is overloaded. Its writes go first.
   Reads were refused at the writes' deadline too, though nothing is promised of them. A caught write goes with its question if one round fits, where two had to.
6. **A client that its host stalls took that for the node's slowness.** It adds its own lag, which is how overdue its ticks are, to the span.

Refusals through a kill with syncs of 50 ms, as the changes came in. These are single runs, with five nodes on two cores of a busy machine, at 70% of a closed loop or of 180,000. The changes were not measured in any other order.

| | Closed loop, 1,000 a second | Refused |
|---|--:|--:|
| Before | 162 | 68,240 |
| 1, part of 2, 4 at the leader only, the outage's credit | 237 | 20,914 |
| And 3 | | 502 |
| And 4 at followers | | 8,840 |
| And writes first, with a node's total of four spans | | 115 |
| And the rest of 2, and [one sync for a batch](121-one-sync-on-a-slow-disk.md) | 291 | 3,874 |
| And elections that no longer repeat on slow disks, which is other work | 279 | 0 |

## A bound for each node

A group could always have one request, so a node had clients × groups. Now each request also needs one of the *places* of its client's pool at that node: twice the pool's credit, counted in requests.
Groups get them in turn, and wake each other. One that has served nothing for a timeout gives its places back.

| Option | Result |
|---|---|
| Places counted in cost | Argued only. One request of any size may pass a limit, so every connection keeps a large write out: 170 ms of work with 1,000 connections. |
| At least two places | In the model, 200 clients with 16 KiB at 10 C had their last verdict at 459 ms. |
| **One at a loaded node, and three otherwise** | 251 ms. The wait of held requests stopped restarting after a long round in the same step. |
| Waking by each group's tick | Argued only. The group that has just been answered takes the place again, and the others starve. |

## Wrong guesses

- **"The allowance may be counted in requests too."** With 16 KiB that gave each of 100 clients 27 places. In an overload it is now divided by the mean cost.
- **"The quickest write can judge all senders."** Beside ten flooding connections, a calm client's p99 rose from 127–175 ms to 251 and more. Ordinary connections keep the mean and the 50 ms.
- **"A long span costs a surge nothing."** Rounds took 140 ms, and doubled after an election, since the survivors had already taken up the dead node's share. A client that refuses a quarter now takes 70 ms, and brings no extra credit to a new leader.
- **"Refusals alone can tell a surge."** That held its first 400 ms, over a million requests at 10 C. A queue that would take twice a request's patience, at a group whose credit has stopped growing, now turns requests away too.

## What it costs

While a node reports no queue, a request may wait longer than before if disks are slow or its client lags: four spans, which was up to 1.3 s. A failover at the very start of a surge gives trust that it should not; the node's total sheds that.

## Tests that changed

| Test | Change |
|---|---|
| TestByDefaultAHeldWriteWaitsOutABurstAndThenTheQueueIsKeptShort | **Loosened:** the short queue holds two writes, which is half of its credit, where it held one for 10 ms. The next is still refused at once. |
| TestAClientsGroupsShareTheirRefusals, and `inLastingOverload` of the stories | Refusals are shared by the groups of one leader, and no longer by all. Its groups get that leader, and free their places. The checks are the same. |
| TestImpatientBurstsGetNoWrongAnswer | It plants refusals in the pool, in place of the shared time that is gone. |
| TestOnlyANewLeadersOriginInheritsWhatItsGroupWasServed | **Removed** with its mechanism. TestAWriteWithinItsClientsCreditWaitsForNoSecondOne has its purpose. |
| The model in `fleet_test.go` | It wakes groups, and can stall either side. Its tests are unchanged. |
