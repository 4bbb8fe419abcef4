# K45. Disks that another program keeps full stop reads and releases

**Expected to fail:** TestReadsGoOnWhileMostDisksHaveNoRoom.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** Once the reserves of most disks are spent, releases wait, and a group in which a write waits refuses reads. The guarantees say that both continue. See [journal 91](../91-a-full-disk.md).

**Cause.** A release must be logged like any write. A leader whose log makes no progress gives up, and nobody can be elected without storing votes.

**Not mended,** and nothing further was tried.

**The test** shows the refused read. It stalls the simulator's disks, which is how a log that waits for room looks to its node (TestTheReserveCarriesAFullDiskAndReturns).
