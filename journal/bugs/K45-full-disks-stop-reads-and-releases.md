# K45. Disks that another program keeps full stop reads and releases

**Expected to fail:** TestReadsGoOnWhileAHoldExpiresAndNoDiskHasRoom.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** Once the reserves of most disks are spent, releases wait, and a group in which a write waits refuses reads. The guarantees say that both continue. See [journal 91](../91-a-full-disk.md).

**Cause.** A release must be logged like any write. A leader whose log makes no progress gives up, and nobody can be elected without storing votes.

**Partly mended.** A replica now tells its leader that its disk has stalled. While no majority can write, the leader stays, and confirms reads, which takes no write.
The flag shares the byte of `Unfit`, where d0d74786 takes any number for true, so it needs no level.

**Tried first.** Without that flag, the leader stayed if its own disk had stalled and most voters were unfit. That passed the marked test. But real disks do not fill at one moment, and only 12 of 60 reads were served.
Going by `Unfit` alone would keep a stuck leader for good wherever disks are nearly full.

**Result.** Three nodes on full volumes, after 45 s of writes: 0 of 60 reads were served before. Now 60, 60 and 42 were, in three simultaneous runs on three cores. In the last, a group had lost its leader, for a reason that was not examined.

**What is open.**

- Releases wait, since they must be durable.
- Reads stop once a key of the group is due to expire: 0 of 60, in one run. Showing the key would outlast its time. Hiding it takes an entry, or a power cut would bring it back. Refusing only the reads that could see that key is untried.
- A group that loses its leader can elect none.

**Tests.** They stall the simulator's disks, which is how a log that waits for room looks to its node (TestTheReserveCarriesAFullDiskAndReturns).
TestReadsGoOnWhileMostDisksHaveNoRoom and TestReadsGoOnWhileOnlyTheLeadersDiskHasRoom fail without the fix.
