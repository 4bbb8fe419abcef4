# L2. An empty node beside an old copy can lose a write while a third voter is away

Open, and outside [the fault model](../../docs/fault-model.md#outside-the-model).

**How it showed.** A write is on three of five voters, and the power fails. One of the three returns with an old copy of its disk, one is empty, and the third stays away for longer than the grace period.
The four elect a leader, and the write is lost.

**Cause.** After the grace period, [one more than a majority](../02-rejoining.md) may act. That allows for one lost disk, and here there are two. Three of five voters are faulty, and no disk in reach has the write.

**Why it cannot be mended.** Suppose that the write had never been made. The copy is then current, and the four disks are the same to the byte. Nothing can tell the two histories apart, so only refusing in both would help.
But the second is one lost disk and one node away, in which the fault model promises that the group serves. It is also how an empty node [replaces](../../docs/operations.md#after-a-power-cut) a dead one after a power cut.
Where a voter's record proves the copy old, the group already refuses (TestReplacingAMissingNodeDoesNotLetAnOldDiskCount).

**Could the copy be noticed?** Some could, since a file that is copied gets a new inode number and birth time, which the node could compare with a note. This was argued, and not built.
It would show only that the files were copied, and not that they are old. [The manual](../../docs/operations.md#replacing-a-node) allows moving a folder to another machine, and that makes the same new files.
If each such folder counted as a lost disk, moving most nodes would stop their groups until an operator vouched for them, who may not know that a copy is old.
And it would miss a snapshot of a disk, a file system or a virtual machine that is rolled back, old contents that are written over the same files, and an old folder that is renamed back.
So it could catch one kind of mistake, at the price of refusing a move. The two histories would still be alike for every other kind.

**What to do.** Never start a node from a copy of its folder; start it empty, which counts as a known loss. An operator who prefers the refusal can set `grace` to a year.
A cold start then waits for every voter, or for `recover`.

**Tests.** TestAnEmptyNodeBesideAnOldCopyLosesNoWrite is expected to fail. TestWithALongGraceAnEmptyNodeBesideAnOldCopyLosesNoWrite shows the refusal.

**Checked** by a model that did not write the argument: it holds, and the test fails because the new leader lacks a committed entry.

**Ended:** a blank voter no longer ends a wait. Two old copies stay [a limit](../../docs/fault-model.md#limits). See [journal 84](../84-one-rule-for-empty-folders.md).
