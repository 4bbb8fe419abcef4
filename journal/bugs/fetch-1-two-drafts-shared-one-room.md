# fetch-1. A replica's own snapshot takes the room of the one that it fetches

The fix of [bounds-6](bounds-6-a-slow-transfer-pinned-the-log.md) caused it.

**Found by** a model that tested that fix.

**How it shows.** A group of 72 MiB was fetched slowly onto a volume of 200 MiB, while another group was busy. The replica's own snapshot filled the volume, about once a second. In two runs of four the transfer began again, and one took 167 s, against 35 s on d0d74786. The node's log stalled once. Nothing was lost.

**Cause.** Nothing ranked the two drafts. Reproducing it showed a second mistake: the log's room allowed for snapshots only up to the disk's limit, though a replica that catches up may pass that by half.
The log then took the room of the next snapshot, and was never cut again.

**Fix.** Three rules (`store/fetched.go`, `room/volumes.go`):

1. A group that is fetching is asked for a snapshot only if that fits beside the rest of all transfers.
2. A fetched snapshot that finds no room waits up to 3 s for the node's own to end.
3. The log's room leaves what the present snapshots take, and as much again as the largest, if the volume has that much at all.

The first two alone changed nothing in the run below, since the log had the room.

**Result.** A volume was shrunk in steps to 200 MiB, and then fetched a group of 68 MiB at 40 Mbit/s beside a busy one. Before, the log was stuck before the transfer began, and that failed four or five times in 50 s. Now it took 23 s, and no write failed. Two runs each.

**Cost.** If both do not fit, the replica pins the log until its transfer ends, as in d0d74786. A node beyond its limit has a smaller log, and so writes more snapshots.

**Tests.** One for each rule, which fails without it: TestAReplicaIsAskedForNoSnapshotThatWouldTakeTheRoomOfItsFetch, TestAFetchedSnapshotOutlastsAnotherThatTakesItsRoom and TestTheLogLeavesRoomForASnapshotBeyondTheLimit.

**What held** before this fix. Through 65 power cuts and 30 kills, with 52 snapshots begun during a fetch, every start succeeded, and 11,550 reads were right.
