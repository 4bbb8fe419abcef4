# bounds-6. A slow transfer of one group pinned its node's whole log

**Found by** a model that tested disks, as a lead, and shown by one that tested the node's bounds.

**How it showed.** A node with a disk of 400 MiB fetched 30 MB of one group at 3 Mbit/s, while its other group wrote 8 MB/s. After 50 s its log had no room. With one more node down, the busy group took no write for 35 s, until the transfer ended. Nothing was lost.

**Cause.** A node's replicas share one log, and only a replica's snapshot releases its part. A replica saved none of its own from the first chunk of a fetched one, so that the older could not land after the newer, nor be copied from a state that had been replaced. The store also asked for none, since it took the fetched one for a snapshot that would soon end.

**Fix.** That order matters only from the moment at which the fetched snapshot is committed to the disk. Until then it is a temporary file that no start reads, and the replica is like any that lags. So the rule now begins there: a snapshot of the replica's own that is committed lands first, any other is given up, and none begins until the state is replaced. The store's planner no longer counts a fetched snapshot as the group's turn. No format or message changes.

Saving before every fetch would also do (argued, not built). But it would delay a voter that its group needs, even if the log has room.

**Result.** In the same run the log stayed at 76 MiB instead of reaching 175, and the busy group went on at its full rate with a node down.

**Cost.** A replica may write one snapshot that the fetched one soon replaces. If that is no delta, its group has three files for a while, and the disk's limit plans for two. So where one group takes most of that limit, one of the two new files may find no room. It is then removed, and begun again. That case was argued, and not run.

**Tests.** TestAReplicaReleasesTheLogWhileASnapshotArrives fails without the replica's part, and TestASnapshotThatIsBeingFetchedDoesNotPinTheLog without the store's. TestAFetchedSnapshotLandsAfterTheReplicasOwnOrInsteadOfIt fails if the replica's own snapshot is not awaited, or not given up.
