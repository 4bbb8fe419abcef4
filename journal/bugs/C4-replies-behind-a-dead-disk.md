# C4. A node whose disk had failed leaked about 7 GB an hour

**How it showed.** Of five idle nodes with 64 groups, one could no longer write. Its memory rose steadily, from 23 MB to 499 MB in four minutes.

**Cause.** The leader probes such a follower 25 times a second. Each reply waits until the follower's latest write is durable, which it never is.

**Fix.** Once a write has waited for twenty election timeouts, a new reply replaces the waiting one of the same type for the same replica.
To the leader that is a lost message, and the newer one says as much.

**Cost.** None is known. Speed was not measured; a healthy disk never takes this path.

**Tests.** TestAFollowerWithADeadDiskDoesNotPileUpReplies. Without the fix one replica holds 12 MB after ten minutes.

**Checked** by a model that did not write the fix: its test fails without it. A node with a dead disk held under 0.5 MiB after five minutes of writes, as a follower or as the former leader, and also through 300 elections.
