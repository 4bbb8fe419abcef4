# bounds-4. A snapshot with a damaged inode cannot be replaced

**Found by** a model that tested the fix of [disks-3](disks-3-a-damaged-inode-stopped-a-node.md) on a real ext4 volume.

**How it showed.** `debugfs` zeroed the header of a snapshot's extents. The node started, fetched the group, and then failed its whole store: "rename …/1.tmp: structure needs cleaning; mend it and restart". That was so in 2 runs of 2. After `e2fsck` it rejoined. The same damage to a segment of the log, or to `log/end`, was repaired, in one run each.

**Cause.** A replica's snapshot has one fixed name. ext4 must read a name's inode to replace it, and refuses.

**Fix.** If the file system so refuses a name, the snapshot takes a second one, `GROUP-REPLICA.2.snap`, which each start prefers. A damaged name that is no longer needed stays where it is, and fails nothing.
Moving the other snapshots to a new folder was not chosen, since `snapshots` may be a mount point.

This does not wait for level 10. d0d74786 ignores the second name, and so is where it would have been anyway: without that snapshot. That was argued, and not run.

**Result.** With the same damage on ext4, the node served at once, after a restart, and after `e2fsck`. One run.

**Cost.** The damaged file keeps its room until `fsck`. If both names of one replica are damaged, the store still fails.

**Test.** TestASnapshotWithADamagedInodeIsReplaced failed without the fix. It now also restarts, repairs the volume and removes the replica.
