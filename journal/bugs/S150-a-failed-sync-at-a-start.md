# S150. At a start, a sync that found no room was tried again

**How it showed.** One sync of a folder failed with `ENOSPC` while a node started. In 7 runs of 10 the node then stored a write. After a failed sync it must store nothing more. No loss was shown.

**Who found it.** One testing model suspected it, and another showed it on real processes.

**Cause.** A start carries on if there is no room for an empty file. It took a failed sync for that too, and the log's writer then believed a second one.

**Fix.** It carries on only if a name found no room. The fix is the second testing model's.

**Cost.** Such a start fails, as it does with `EIO`. No format changes.

**Test.** TestAStartFailsIfASyncOfItsNamesFindsNoRoom fails without the fix. As first written it failed one run in four, since the fault could strike a sync of the log's in the background. It now strikes only the start's own. The first case was run again, and the start was refused in both runs in which the fault struck.

**Tested** by a model that did not write the fix: the first case refused the start in 8 runs of 8, and the new test fails without the fix at each of the four syncs.
The node still started and kept its data in all 26 cases where only room was lacking: a full ext4 or few inodes under the data folder or the log, and renames that failed with `ENOSPC` or `EDQUOT`. No file system was tried whose folder syncs fail whenever it is full.

A model that did not change the test checked that it is as strict, now that it strikes only the start's own syncs. Without the fix it failed at each of the four syncs, in 100 runs of 100. With the fix it passed 200 of 200.
