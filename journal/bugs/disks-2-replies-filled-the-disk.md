# disks-2. Plain `GETSET`s of large values filled small disks

**Found by** a model that tested disk faults.

**How it showed.** With no fault, 24 clients replaced values of 1 MB on volumes of 500 MiB. Within 45 s writes stopped for good, and reads were refused.

**Cause.** Snapshots hold the replies of plain writes. Those could take a whole further limit, though the disk's plan allows all outcomes a quarter. Once a snapshot had failed, the log took the room that the next one needed.

**Fix.** Brief outcomes now get only what the keys and the other outcomes leave of that plan, or 16 MiB. The log stops at its own room; see [disks-1](disks-1-a-log-filled-its-own-disk.md).

**Cost.** Near the disk's limit, plain writes with large replies get `OOM` sooner. The find's script made 880 overwrites in 50 s and served on, where d0d74786 made 1,085 in 37 s and stopped.

**Tests.** A row of TestShortage, and the shared volume in TestALogThatHasFilledItsRoomIsCutOnceSnapshotsSucceed.

**Still open:** a folder that d0d74786 has already left so. In one run it had 307 MiB of log and a snapshot of 191, on 500. Only a new snapshot frees any of the log, and none fits.
Small deltas would take more room than the log that they cover, since they hold both the values and the replies. Deleting the old snapshot first would lose the replica in a power cut, and a majority would do it at once.
What is left to try is to fetch the state from a member that has room, in place of the node's own. That does not help where most nodes are so, as in a later run with two of three.
In that run, lending the snapshots room on another disk for one start made the cluster serve again, also once they were back on the old volumes. That takes an operator, so it is no fix.
Since [212](../212-no-client-below-level-10.md), d0d74786 cannot do this beside today's nodes. But its folders must still open, so the case of a stopped one stays.

**Expected to fail:** TestAStartCutsALogThatHasTakenItsSnapshotsRoom
