# disks-1. A log filled its own disk, and could never be cut

**Found by** a model that tested disk faults.

**How it showed.** Another program kept the snapshots' volumes full for 40 s under load. Each log then filled its own volume. The cluster stayed down after the room was back, and through restarts.

**Cause.** Four things met.

1. The throttle gave the log its whole room each minute, even if no snapshot succeeded.
2. The writer met the full disk in the middle of a batch, where it could write no release. So cutting the log needed room in the log.
3. A group whose snapshot had failed was asked again only in the next segment, which never came.
4. Snapshots that were bound to fail, and large new segments, spent the reserve.

**Fix.** The writer now asks before it begins a batch (`store/log_ceiling.go`). Records wait, and releases pass them, in two cases:

- The log is 10 MiB beyond where it left its room. That slack is for deletes, since another program may be what has shrunk the room.
- The batch could leave less than 6 MiB, which is kept for releases.

While it waits, the log deletes its free segments, and every group is asked for a snapshot each second. Only small snapshots and segments get any of the reserve.
A group can need a record before it can take a snapshot, as when it has just learned of a new node. So if no snapshot is tried for 3 s, the first limit rises by 1 MiB.

A folder that d0d74786 has filled has no room for a release of each group. Its start now writes all snapshots first, without telling the log, and the start's one batch then releases them together (`store/full_log.go`).

**Not chosen.** Letting releases pass a writer that is stuck in a batch: its tables already include that batch, and would have to be rolled back. Stopping the log exactly at its room: deletes would then stop the moment another program filled the disk.

**Cost.** On a disk with under 4 GiB free, two system calls for each batch. When another program fills the disk, deletes get 10 MiB of the reserve, and not 16.

**Tests.** TestALogThatHasFilledItsRoomIsCutOnceSnapshotsSucceed and TestAStartCutsALogThatHasNoRoomLeft fail without the fix. The find's script passes. So does a copy in which d0d74786 fills three nodes and is restarted twice, and this release then starts on those folders.
