# K45. Disks that another program keeps full stop reads and releases

**Expected to fail:** TestReadsGoOnWhileMostDisksHaveNoRoom.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** Once the reserves of most disks are spent, releases wait, and a group in which a write waits refuses reads. The guarantees say that both continue. See [journal 91](../91-a-full-disk.md).

**Cause.** A release must be logged like any write. A leader whose log makes no progress gives up, and nobody can be elected without storing votes.

**A fix was built, as 38265f02, and taken back.** A replica told its leader that its disk had stalled. While no majority could write, the leader stayed, and confirmed reads, which takes no write.

**Tried first.** Without that flag, the leader stayed if its own disk had stalled and most voters were unfit. That passed the marked test. But real disks do not fill at one moment, and only 12 of 60 reads were served.
Going by `Unfit` alone would keep a stuck leader for good wherever disks are nearly full.

**Result.** Three nodes on full volumes, after 45 s of writes: 0 of 60 reads were served before. With it 60, 60 and 42 were, in three simultaneous runs on three cores. In the last, a group had lost its leader, for a reason that was not examined.

**Why it was taken back.** A model that tested it found two things. The leader stayed only if its own disk was sound (gauge-1). And a leader that stays logs new writes (gauge-2).
So `FAILFAST` and plain writes waited for the whole stall, and the proxy said `UNKNOWN`, where all had been told within 0.4 s that they were not applied. That is worse than a refused read. A next try must make such a leader refuse new writes.

**What it left open.**

- Releases wait, since they must be durable.
- Reads stop once a key of the group is due to expire: 0 of 60, in one run. Showing the key would outlast its time. Hiding it takes an entry, or a power cut would bring it back. Refusing only the reads that could see that key is untried.
- A group that loses its leader can elect none.

**The test** stalls the simulator's disks, which is how a log that waits for room looks to its node (TestTheReserveCarriesAFullDiskAndReturns).
