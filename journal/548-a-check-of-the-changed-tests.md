# 548. A check of the changed tests

A model that wrote none of it read each change since 626331d8 to a judge, a test or a document, up to b28ba8f5.

## A promise that had got weaker

[505](505-the-smallest-repair.md) and [515](515-one-home-whatever-happens.md) let every write of a client with `CREDIT` pass the origin's credit. A backlog of resends then went onto the link whole, where nothing can cancel it ([credit-1](bugs/credit-1-resends-passed-the-origins-credit.md)).
The simulator never marked a write so, and did not see it. Each origin now lets a cost of 4,096 pass for a group, about 580 holds. That is the next design of [397](397-confirms-in-a-cancelled-backlog.md).

So a confirm can still be cancelled: beyond that cost, for lack of room in a lane, or by a leader whose log has no time for it. Its known issue had been removed, and is back.

## The judges

They give the three times, every write that an election found open is in the third, and the first two keep their limit.

| A planted late verdict | Result |
|---|---|
| The client reports no time for a write that committed | **Missed, and mended.** `HeldPart` had begun to take that for "never sent". |
| An attempt proves unsent while its copy is at a node | Timed rightly. No test showed it, and one does now. |
| A longer attempt of the same write had its verdict in time, or before the election | **Missed** (argued), as at 626331d8: an outcome has only its slowest attempt. It shows in the third time. |

## The tests

- **Changed tests** are as strict as before, or pin the new routing as exactly as they did the old. The pacing test had lost its lone caller, and no test of `engine` failed without that rule. TestOnlyACallerWithOneRequestAtATimeWaitsForNoGap does.
- **Sixteen faults were planted.** 505's tests of the intake, the judge, both cancellations, the total and the stuck group all fail without their fixes. Five faults passed the tests nearest to them, and each has a test now.
- **The new tests on real clocks** passed 15 to 150 runs each, on busy cores, while their processes were stopped at random for up to 300 ms. The two of guessing nodes ran without stops.
  Reading those found two races. One asked `can-stop` only once. The other was the node's: it did not notice that a guess's file was deleted, if that happened before its keeper had started. No test forces that moment.
- A count of an archive's marks would have passed for 11 as for 1.

## What does not hold

- **516's half timeout counts from a ping,** and noisy hosts make pings rarer, up to one in 72 ms. In the model of `health`, a frozen node was suspected after 126 to 168 ms. The changelog had promised 100.
- **A backlog of writes that lose is late behind a narrow link,** also at 626331d8. Take TestABacklogFromClientsWithCreditIsDecidedInTime without its holds and its credit: 363 of 400 verdicts are late. Probably the leader grants much credit, since such writes cost it little. It was not traced, or tried on real processes.
- **A client whose load has not risen now refuses after nearly half its timeout,** where it took under a second. The guarantees say so, but it is a later answer than they gave.
