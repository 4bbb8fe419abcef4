# S142. A start on an old log removed the snapshot of a recovery that had served

**How it showed.** A lossy recovery succeeded and took a write. Its node was killed before the old replica's snapshot had been removed, which was slowed to 4 s for that. It started once with an old copy of its log, and then with the right one. The group then had no data, in four runs of four.

**Who found it.** Someone who did not write the change, while trying to break [S140](bug-S140-a-failed-recovery-took-effect.md)'s fix on real processes. That fix brought it.

**Cause.** A start took the older snapshot for proof that nobody had heard of the newer. But the older was removed in the background.

**Fix.** A snapshot is done only once those of earlier replicas are gone. The fix is the finder's.

**Cost.** A recovery waits for that removal. No format changes.

**Tests.** TestASuccessorWhoseSnapshotIsDoneOutlastsAStartOnAnOldLog fails without the fix. Two more tests hold five of S140's conditions, which no test had held. Both first cases were run once more, and lost nothing.
