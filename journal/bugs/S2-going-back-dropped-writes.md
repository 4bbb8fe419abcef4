# S2. Going back to an older release silently dropped every write since the upgrade

**How it showed.** Upgrade, serve for a while, and start the older release again. eabb6bc and 218c404 logged no error and were ready,
but all that 2cad112 had written was gone, on every node. 72af253 took the log for damaged, and rewrote it. The manual says that a node refuses such a folder.

**Cause.** A release checked the version only of each segment's first batch, and took a later batch that was too new for a torn tail.
An upgraded node went on in the segment that the older release had begun. And the stopwatch's slack had been added to records without a new version.

**Fix.** The log has version 5. A node that finds the last segment begun by an older version ends it with an empty batch, and begins a new one,
before it writes a record, a snapshot or its map. The older releases cannot be changed, but they all refuse a segment that begins with a newer version.
Every later segment begins so too, so cutting the log does not remove the mark. This release also refuses a newer batch in the middle of a segment.

An older release still removes unfinished snapshots (`*.tmp`) before it refuses, as every start does. It cannot refuse a folder whose log has been deleted or
whose marks are all damaged; that is a lost disk. A backup carries the versions of the snapshot and of the state, and a release refuses one that is too new for it.

**Cost.** A new version of the log: after one start of this release, going back takes a restore. That start needs one more sync, and one new segment. Speed was not measured.

**Tests.** TestAnOlderReleaseRefusesALogThatThisOneHasAddedTo, TestAnUpgradeMarksTheLogBeforeItIsUsed and TestANewerBatchInTheMiddleOfASegmentIsRefused.
By hand, with real builds of 218c404, eabb6bc, 72af253 and 2cad112: each refused the upgraded folders and changed no byte of them, also just after the first start and after the log had been cut.

**Checked** by a model that did not write the fix: with a real build of 2cad112. Its folders were upgraded after a kill, with plain, conditional and expiring writes, transactions, request IDs and snapshots, and nothing differed.
It then refused them and changed no byte. This release restored its backup. The tests fail with planted breaks.
This was repeated after G8 had raised the state's format to 4. 2cad112 now refuses to restore a backup of this release, before any node writes.
Its `backup --verify` reads no state, so it calls that backup whole.
