# M40. `backup` failed if a group had moved since it began

**How it showed.** Found by a tester, by reading, and shown by a unit test. If all of a group's replicas moved during a backup, no backup was made.

**Cause.** The command asked for the voters once, at its start.

**Fix.** If all of a group's voters fail, it asks again, and goes on if the group has others. It does so three times for a group at most.

**Cost.** One more `status` before a backup fails.

**Tests.** TestABackupFollowsAGroupThatHasMoved fails without the fix. It was not run on real processes.
