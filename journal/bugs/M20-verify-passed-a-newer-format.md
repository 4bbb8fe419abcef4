# M20. `backup --verify` passed a backup that its release cannot restore

**How it showed.** A backup whose data had a later format was called whole. The nodes of that release would refuse it, so an operator who checked it before going back to that release was misled.

**Who found it.** A developer, while working on the disks' bugs.

**Cause.** Verifying checked the sums and the version of the file's framing. The format of the data is inside the first chunk of each group, which only a node read.

**Fix.** Verifying reads that format too, with the check that a node uses. It still does not load the data, which would take a group's size in memory. Earlier releases keep the bug.

**Cost.** `backup` and `restore` verify too, so a command that is older than the nodes' format now fails with them. `backup` still leaves its file, which a newer command can verify.

**Tests.** TestABackupOfANewerDataFormatIsRefused.

**Tested** by a model that did not write the fix: a build with a higher data format made a backup on real nodes. This release refused it, in `--verify` and at the end of its own `backup`. The newer build verified the file that this left, and an older backup too.
