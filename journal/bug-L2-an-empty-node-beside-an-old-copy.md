# L2. An empty node beside an old copy can lose a write while a third voter is away

Open, and outside [the fault model](../docs/fault-model.md#outside-the-model).

**How it showed.** A write is on three of five voters, and the power fails. One of the three returns with an old copy of its disk, one is empty, and the third stays away for longer than the grace period.
The four elect a leader, and the write is lost.

**Cause.** After the grace period, [one more than a majority](02-rejoining.md) may act. That allows for one lost disk, and here there are two. Three of five voters are faulty, and no disk in reach has the write.

**Why it cannot be mended.** Suppose that the write had never been made. The copy is then current, and the four disks are the same to the byte. Nothing can tell the two histories apart, so only refusing in both would help.
But the second is one lost disk and one node away, in which the fault model promises that the group serves. It is also how an empty node [replaces](../docs/operations.md#after-a-power-cut) a dead one after a power cut.
Where a voter's record proves the copy old, the group already refuses (TestReplacingAMissingNodeDoesNotLetAnOldDiskCount).

**What to do.** Never start a node from a copy of its folder; start it empty, which counts as a known loss. An operator who prefers the refusal can set `grace` to a year.
A cold start then waits for every voter, or for `recover`.

**Tests.** TestAnEmptyNodeBesideAnOldCopyLosesNoWrite is expected to fail. TestWithALongGraceAnEmptyNodeBesideAnOldCopyLosesNoWrite shows the refusal.

**Checked** by someone who did not write the argument: it holds, and the test fails because the new leader lacks a committed entry.
