# 511. A shortage is waited out

This was a part of [510](510-the-node-decides.md), which was not kept. Its code is in that entry's patch.

**The problem.** A node took 500 ms of growing backlog for an overload, whatever the excess ([302](302-the-node-proves-an-overload.md)). A shared host takes half of a server's time for a second or two, and a lost zone brings each survivor half as many clients again. Both were refused.

**The rule.** A *surge* is over 1.5 times what the node serves, or has served in the last 4 s. At three times it is proved as quickly as before. Anything less is a *shortage*, and is an overload only once the backlog is 1.5 s long.
An overload lasts through periods without reports, since thin clients send few. Before that it went on and off twice a second.

| Tried | |
|---|---|
| Holding the node to its best rate of 30 s, with 2 s for anything less | That rate is noisy, and a surge soon raises it. Real surges were refused only after 1.6 to 2.6 s, and latency was usual 3 to 5 s after them. |
| Holding it to its mean rate, with the old rule | Not run on machines. It leaves a lost zone's clients a surge. |

In the model, nodes lose half of their time for 2 s at two thirds of capacity. 626331d8 refused 6,885 calls of four clients, and this refuses none: TestAPassingShortageIsWaitedOut.

**The cost.** A lasting excess of a quarter is refused after 6 s, and not 2. TestOnlyABacklogThatKeepsGrowingIsAnOverload says so. If it ends just before that, its backlog takes seconds to drain.
