# Eight suspicions about disks

**Who found them.** A model that tested disk faults had the first seven, and no time to follow them. A model that read the code had the last.
Each figure is of one run, on shared cores.

| Suspicion | Outcome | Evidence |
|---|---|---|
| With 1,024 groups, snapshots are so slow that the log fills its disk without a fault. | No lasting stop was seen. The log waits for the snapshots, by the fix of [disks-1](disks-1-a-log-filled-its-own-disk.md). | One node with 300 MiB and an election timeout of 3 s, flooded for 60 s. The log waited eight times, and no batch of writes took over 2.3 s. It took only 1.5 MiB a second, as d0d74786 did. Slow syncs were not added. |
| A slow transfer pins the log. | Mended: [bounds-6](bounds-6-a-slow-transfer-pinned-the-log.md). | |
| A stalled volume of snapshots acts like a full one. | True, and mended with disks-1. | It was frozen for 50 s under load. Writes resumed 0.1 s after the thaw. On d0d74786 they had not after 30 s. |
| Snapshots that are bound to fail spend the reserve. | Likewise. | Another program kept the disk full. All 400 releases passed, and 78 failed snapshots later 8 MiB were left. d0d74786 had spent all after 256 releases. |
| A damaged inode stops a node. | Mended: [disks-3](disks-3-a-damaged-inode-stopped-a-node.md) and [bounds-4](bounds-4-a-damaged-inode-keeps-its-name.md). | |
| One frozen disk of five makes a backup take 10 s. | Not reproduced, nor on d0d74786. | With each of four nodes frozen in turn, 12 backups took at most 0.5 s. A node in trouble is asked last. |
| `PTTL` is too long at a node that has just rejoined. | It has the cause of [history-1](history-1-a-stale-time-to-live.md), which is mended. | By reading |
| A replica that stops while a fetched snapshot lands saves its own, older state over that. | Ruled out. The store refuses an older snapshot, and a delta whose file has been replaced. | TestAFetchedSnapshotAndTheReplicasOwnLoseNothingInAnyOrder, which fails if the first of those checks is taken out |
