# bounds-4. A snapshot with a damaged inode cannot be replaced

**Open.** Nothing is lost, but the node needs an operator.

**Found by** a model that tested the fix of [disks-3](disks-3-a-damaged-inode-stopped-a-node.md) on a real ext4 volume.

**How it showed.** `debugfs` zeroed the header of a snapshot's extents. The node started, fetched the group, and then failed its whole store: "rename …/1.tmp: structure needs cleaning; mend it and restart". That was so in 2 runs of 2. After `e2fsck` it rejoined. The same damage to a segment of the log, or to `log/end`, was repaired, in one run each.

**Cause.** A replica's snapshot has one fixed name. ext4 must read a name's inode to replace it, and refuses.

**Why it is open.** No fix was built, for lack of time. These were only argued:

| Option | What it needs |
|---|---|
| Store the snapshot under another name | A new level, since d0d74786 would not find it. Each start must choose between two files of a replica, one of which it cannot read. |
| Move the other snapshots to a new folder | `snapshots` may be a mount point, which cannot be renamed. |

[Troubleshooting](../../docs/troubleshooting.md#a-running-node-logs-a-problem) says what to do meanwhile.

**Expected to fail:** TestASnapshotWithADamagedInodeIsReplaced
