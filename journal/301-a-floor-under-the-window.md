# 301. A floor under the window

**Problem.** On [fifteen servers](257-homes-on-fifteen-servers.md) a client's window at the hottest leader shrank to one request, and confirms waited 9.6 s.

## The cause

A window shrinks for as long as the node reports a queue. That settles only if the queue is the windows' doing. The model of a fleet now has three that are not, and each starves the clients:

| Twice or seven times capacity, 470 clients | Before | With a floor | …and groups that leave their homes (not kept) |
|---|--:|--:|--:|
| Peers answer 250 ms later: % of capacity served after 6 s | 1.5 | 32 | |
| …four clients | 0.3 | 36 | |
| A round of 480 ms, of which 30 are a queue; four clients | 1.9 | 29 | |
| Homes forward a leader's eight groups: calls a second of a client without a home, and of one with | 4; 320 | 13; 318 | 216; 263 |
| …the leader's queue, ms | 442 | 454 | 97 |

So the guess about homes was right. A group left its home only once it had a third of that window, and a leader with several groups reaches no such third.
The servers' own logs do not say which of the three it was there. On one machine, seven nodes on two cores behind a full link had windows of 2 to 4 beside a mean of 35, and no lasting collapse.

## The design

- **The node names a share:** half of its best rate of the last 30 s, divided among its clients. A window is at least what that rate serves in a round, of up to two timeouts.
  The best rate falls at once to four times the present one, so that scripts after a sale find no wide floor.

| Not kept | |
|---|---|
| A quarter of the best rate | It served 12 to 21%. |
| Staying with a leader whose reported queue is longer than the home's | No gain: 20 and 317. The forwarded calls lengthen the home's report too, and a client with a home never hears the leader's. |
| A leader's groups leave their homes while its answers take 25 ms longer than the home's usual ones | It is fair in the model. But on fifteen servers a leader collapses under the packets of 470 connections. |
| Holding forwarded writes to the origin's credit | Argued only. The leader's own origin would have one share for most of the clients. |

So [forwarded calls still get more than their share](bugs/window-2-homes-starve-a-leaders-own-clients.md).

With the floor, nodes that stall for half of each 60, 200 or 600 ms serve 99% or more of what is left in the model, and nothing is refused at 84% of that. So no rule takes a node's stalls out of its report.

**The cost.** If a node's speed falls below half of its best, its queue stays above the target until that is forgotten.
