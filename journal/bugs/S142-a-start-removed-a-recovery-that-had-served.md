# S142. A start on an old log removed the snapshot of a recovery that had served

**How it showed.** A lossy recovery succeeded and took a write. Its node was killed before the old replica's snapshot had been removed, which was slowed to 4 s for that. It started once with an old copy of its log, and then with the right one. The group then had no data, in four runs of four.

**Who found it.** A model that did not write the change, while trying to break [S140](S140-a-failed-recovery-took-effect.md)'s fix on real processes. That fix brought it.

**Cause.** A start took the older snapshot for proof that nobody had heard of the newer. But the older was removed in the background.

**Fix.** A snapshot is done only once those of earlier replicas are gone. The fix is the finder's.

**Cost.** A recovery waits for that removal. No format changes.

**Tests.** TestASuccessorWhoseSnapshotIsDoneOutlastsAStartOnAnOldLog fails without the fix. Two more tests hold five of S140's conditions, which no test had held. Both first cases were run once more, and lost nothing.

**Tested** by a model that did not write the fix: both first cases lost nothing in 3 runs each, and the test fails without the fix. On real processes the removal failed with `EIO`, or stalled for 5 s a file, also during a stop. No key was lost in 6 runs, and nothing hung. Nor was any lost in 10 recoveries whose source was killed at a random step. No answer was wrong in 67 moves, replacements, recoveries and restores under load.
In 1,500 runs of the store alone, four groups saved snapshots at once, with an error or a close at a random step, and then a simulated power cut. No finished snapshot was lost, or had an earlier replica's beside it. No power was cut on real nodes.
The cost is wider than said above: every snapshot now waits once more for the folder's lock. With folder syncs of 10 ms, one ordinary snapshot took 11 ms as before. Of 32 at once, the last took as long as before, but the median rose from 175 to 339 ms. Of 32 successors at once, the last took 1.3 s, not 0.7 s. Each was measured once.
A failed removal now makes a recovery say `failed` though it has taken effect, as in [S141](S141-a-failed-recovery-can-still-bind.md). What the fix leaves is [S143](S143-two-starts-remove-both-snapshots.md).
