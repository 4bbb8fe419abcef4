# 319. One entry for all homes

**Problem.** At the peak, a node lets writes [gather for 6 ms](191-reads-pass-while-writes-gather.md), so that each group makes one entry of them. With [homes](265-homes.md), four writes in five are forwarded.
They reached their leader in several rounds, just after it had proposed its own, and each such round made another entry.

**Design.** Writes for other nodes' groups pass half a period earlier, and forwards wait at the leader for its next period. A client that writes to leaders waits no longer than before.
A forward passes at once if it has a deadline to hurry for, if a question follows it, or within 100 ms of a change of leader. To the core, the wait is only a slower network.

A hold in the proposer would be simpler, since all writes could then enter the core together. But a leader's own would wait half a period for forwards that may never come.

**Measured** with 21 groups, 30 clients with homes and 600,000 a second, one run each. The nodes had that period for only a fifth of the time. A node sent 10,500 appends a second against 11,200, and all took 8.2 cores against 8.6. The median write took 12.9 ms against 13.4.
