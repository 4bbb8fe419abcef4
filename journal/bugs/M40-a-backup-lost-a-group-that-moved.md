# M40. `backup` failed if a group had moved since it began

**How it showed.** Found by a testing model, by reading, and shown by a unit test. If all of a group's replicas moved during a backup, no backup was made.

**Cause.** The command asked for the voters once, at its start.

**Fix.** If all of a group's voters fail, it asks again, and goes on if the group has others. It does so three times for a group at most.

**Cost.** One more `status` before a backup fails.

**Tests.** TestABackupFollowsAGroupThatHasMoved fails without the fix. It was not run on real processes.

**Tested** by a model that did not write the fix: on real nodes, a backup of eight groups was paused while all three of their voters were drained, and in a second run also removed. Both backups ended whole, 12 and 15 s after they went on, and each restored 1,000 of 1,000 values.
