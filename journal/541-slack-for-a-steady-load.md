# 541. Slack for a steady load

## The problem

After a zone's loss, writes waited seconds unsent while a fifth of the cores was idle ([515](515-one-home-whatever-happens.md)).
A trace of all windows showed nodes reporting a queue of 50 to 220 ms. With three voters left, each one's stall delays every request, however few there are.
Windows aim at 50 ms, so they shrank towards their floor. That is half of a node's best rate, and a survivor needs 1.7 times its usual one.

## The change

A client whose load is [steady](540-a-shortage-is-waited-out.md) lets requests queue at the node for half a timeout longer: 150 ms, and not 50. A surge's clients aim where they did.

In the model, 120 clients offer 70% of the capacity. After a stall of 400 ms, every answer takes 100 ms longer. The other column is a failover in a real shortage, where the queue is one.

| Slack, ms | The slowest call, 3 s later, ms | The last verdict, in six runs, ms |
|---|--:|---|
| None | 2,284, and growing | 65 to 165 |
| 50 | 395 | 105 to 295 |
| **100** | 207 | 195 to 335 |

**So the price is later verdicts in a shortage,** and no more slack fits within their 400 ms. The tests are TestASteadyLoadClearsAnOutagesBacklogThoughAnswersAreSlow and TestAFailoverInAShortageHasItsVerdictsInTime.

## On processes

The command of 515 ran on six cores of a very busy machine, where that load is at the edge of what three nodes serve. All rows have 540.

| Slack | The slowest write of each cut, ms |
|---|---|
| None | 2,966, 3,705, 11,258, 8,003; other runs' slowest: 5,860 and 3,526 |
| A quarter of the backlog's age, up to 200 ms | 3,230, 1,687, 3,514, 774 |
| Half of it, up to 400 ms | 3,424, 3,751, 5,915, 2,987 |
| 150 ms | 1,078, 2,440, 3,976, 1,432; another run: 2,847, 9,925, 6,240 |
| 100 ms and a quarter, up to 200 | 8,915, 10,134, 6,629, 3,719 |

**These runs show no gain:** one build differs from itself by more than the rows do.

## What failed

Slack that grows with the backlog's age would even out the clients, whose backlogs differ by a factor of four. But a slow disk then needs a standing backlog to keep its slack, and TestASlowGroupIsNotTakenForAnOverloadedOne failed.
[The patch](patches/541-switches.patch) has all these forms, and the trace.
