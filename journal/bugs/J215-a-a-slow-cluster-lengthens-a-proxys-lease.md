# J215. While the cluster is slow, a proxy's write with `ONCE` can be later than a lease

**Found by** a model that listed the known bugs, from [entry 215](../215-once.md#the-lease). It was not shown on real processes.

A proxy cannot renew a lease at its node, or send a write with `ONCE` again under another ID. So it adds twice the longest recent round, up to half its timeout.
A node allows at most 400 ms from when it reads the write. The rest can be spent on the way, or unread at a node that is paused, also after the client has left.

| Option (argued, not built) | |
|---|---|
| Add nothing | A mere queue then refuses the adapters' writes. |
| Send both ends, so that the node allows the longer only for time in its own queue | This is the fix. It changes `ENCODED WRITE`, and so needs a level. There was no time to try it under faults. |

**Expected to fail:** TestASlowClusterLengthensNoLeaseOfAWriteWithOnce
