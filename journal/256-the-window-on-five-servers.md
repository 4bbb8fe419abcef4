# 256. The window on five servers

**The question.** Does [the window](220-one-window-for-each-node.md) hold the fleet's hottest group on real links, where credit refused holds in every failover ([197](197-the-hottest-group-behind-a-slow-network.md))?
And does its gift to a new leader make verdicts late, as the room of [189](189-a-new-leader-takes-over-the-total.md) did? One machine showed neither harm, since it has no links for a backlog to fill.
Five servers are the fewest that hold a group, and the generators must be many, since each has a narrow link.
