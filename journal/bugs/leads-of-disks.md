# Eight suspicions about disks

**Who found them.** A model that tested disk faults had the first seven, and no time to follow them. A model that read the code had the last.
Each figure is of one run, on shared cores.

| Suspicion | Outcome | Evidence |
|---|---|---|
| With 1,024 groups, snapshots are so slow that the log fills its disk without a fault. | No lasting stop was seen. The log waits for the snapshots, by the fix of [disks-1](disks-1-a-log-filled-its-own-disk.md). | One node with 300 MiB and an election timeout of 3 s, flooded for 60 s. The log waited eight times, and no batch of writes took over 2.3 s. It took only 1.5 MiB a second, as d0d74786 did. [Slow syncs](#slow-syncs-with-1024-groups) filled no disk either. |
| A slow transfer pins the log. | Mended: [bounds-6](bounds-6-a-slow-transfer-pinned-the-log.md). | |
| A stalled volume of snapshots acts like a full one. | True, and mended with disks-1. | It was frozen for 50 s under load. Writes resumed 0.1 s after the thaw. On d0d74786 they had not after 30 s. |
| Snapshots that are bound to fail spend the reserve. | Likewise. | Another program kept the disk full. All 400 releases passed, and 78 failed snapshots later 8 MiB were left. d0d74786 had spent all after 256 releases. |
| A damaged inode stops a node. | Mended: [disks-3](disks-3-a-damaged-inode-stopped-a-node.md) and [bounds-4](bounds-4-a-damaged-inode-keeps-its-name.md). | |
| One frozen disk of five makes a backup take 10 s. | Not reproduced, nor on d0d74786. | With each of four nodes frozen in turn, 12 backups took at most 0.5 s. A node in trouble is asked last. |
| `PTTL` is too long at a node that has just rejoined. | It has the cause of [history-1](history-1-a-stale-time-to-live.md), which is mended. | By reading |
| A replica that stops while a fetched snapshot lands saves its own, older state over that. | Ruled out. The store refuses an older snapshot, and a delta whose file has been replaced. | TestAFetchedSnapshotAndTheReplicasOwnLoseNothingInAnyOrder, which fails if the first of those checks is taken out |

## Slow syncs with 1,024 groups

One node had strace delay each sync. Sixteen connections each pipelined 250 overwrites at a time, of 2 KB. The disk never filled, and after a kill all 4,000 keys had their last acknowledged value, or a later one that had been sent.
But the flood was served very slowly. The longest run recovered after 90 s, to about 1,700 writes a second.

| Delay | Groups | Volume | Run | Least free | Writes a second, in the slowest 15 s | Slowest pipeline |
|---|--:|--:|--:|--:|--:|--:|
| None | 1,024 | 300 MiB | 90 s | 143 MiB | 12,400 | 2 s |
| 50 ms | 1,024 | 300 MiB | 90 s | 145 MiB | 110 | 40 s |
| 50 ms, on d0d74786 | 1,024 | 300 MiB | 90 s | 130 MiB | 140 | 29 s |
| 50 ms | 1,024 | 2,100 MiB | 120 s | 1,902 MiB | 200 | 21 s |
| 10 ms | 1,024 | 2,100 MiB | 47 s | 1,706 MiB | 2,500 | 4.5 s |
| 50 ms | 64 | 2,100 MiB | 47 s | 1,968 MiB | 2,800 | 3 s |
| 50 ms, values of 10 bytes | 1,024 | 2,100 MiB | 47 s | 2,003 MiB | 7,400 | 1.5 s |

That breaks no promise, since an overload may cost time. It is not the log's throttle, which the large volume never calls for. In a further run, the node's pending proposals fell from 455 to 32 while its syncs stayed at 60 ms, and a lone write took 0.5 s.
So the connections seem to get too little credit. Why was not traced, and no test shows it. With 50 ms, up to 2,433 writes of 2 KB also got `NOTREADY`, and none on d0d74786. That fits [sight-1](sight-1-plain-load-hides-a-client.md), but was not traced either.
