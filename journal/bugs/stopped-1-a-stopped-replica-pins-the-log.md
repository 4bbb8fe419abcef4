# stopped-1. A stopped replica pinned its node's log

**Found by** the models that worked on [consensus-1](consensus-1-two-histories-unnoticed.md), by reading.

**How it showed.** With one replica stopped, another group took 1 GiB of writes, and the node's first segment was still there.

**Cause.** A node's replicas share one log, and only a replica's snapshot releases its part. A stopped one was closed, and took none.

**Fix.** A replica with another history has a sound state. So it is frozen, and stays in memory until the disk asks for its snapshot. The log already carried uncommitted entries forward. The replica keeps all that it had.

| Other options (argued, not built) | Why not |
|---|---|
| Retire it to a file | A lossy recovery could then choose it as the source, and no start could run it again. |
| Have the log carry all its entries forward | They would have to stay in memory, and may be as large as the log's budget. |

**Cost.** The replica's memory is freed at its snapshot, and not at its stop.

**A second mistake.** The file `stopped-GROUP` names no replica. If `log` and `snapshots` were emptied but the file stayed, the node made a sound replica, and its next start stopped that.
Naming the replica would not help, since the new one has the same ID. Removing the file could cost the only copy of a write, since the volumes may only be unmounted.
So the file now stops the group on that node, with or without a replica. TestAStopHoldsWithoutItsReplica fails without that.

**The other stop.** After [an entry that does not fit](consensus-2-one-entry-ended-four-processes.md), the state is half changed, and must not be saved. [The store rebuilds](../346-shelving-a-stopped-replica.md) the state before that entry.

**Tests.** TestAStoppedReplicaLetsItsNodeCutTheLog, TestAReplicaThatAnEntryDoesNotFitReleasesTheLog and TestAShelvedReplicaLetsTheLogBeCutAndKeepsItsEntries fail without the fixes.
