# bounds-6. A slow transfer of one group pinned its node's whole log

**Found by** a model that tested disks, as a lead, and shown by one that tested the node's bounds.

**How it showed.** A node with a disk of 400 MiB fetched 30 MB of one group at 3 Mbit/s, while its other group wrote 8 MB/s. After 50 s its log had no room. With one more node down, the busy group took no write for 35 s, until the transfer ended. Nothing was lost.

**Cause.** A node's replicas share one log, and only a replica's snapshot releases its part. A replica saved none of its own from the first chunk of a fetched one, so that the older could not land after the newer, nor be copied from a state that had been replaced. The store also asked for none, since it took the fetched one for a snapshot that would soon end.

**Expected to fail:** TestAReplicaReleasesTheLogWhileASnapshotArrives
