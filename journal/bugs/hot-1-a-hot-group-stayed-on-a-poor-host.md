# hot-1. A hot group stayed on a poor host

**Found by** the whole sale on 15 servers.

**How it showed.** After a crash, the hottest group went to a node that could not carry it, and stayed for two minutes. Millions of writes were refused, while three of its voters had idle cores.

**The cause.** No rule of the balancer moved a group that is most of its leader's work, unless the clients waited on the way or the host was far worse than most.

**The fix.** A hot group whose writes queue goes to a voter with a better host and no queue: [550](../550-a-hot-group-leaves-a-worse-host.md).

**The test** is TestAHotGroupWhoseWritesQueueGoesToABetterHost.
