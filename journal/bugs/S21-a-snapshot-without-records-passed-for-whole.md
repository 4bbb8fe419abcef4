# S21. A replica of which only a snapshot was left passed for a whole one

**How it showed.** In tests of the store. A start found the log lost, while the snapshots were not mounted. With the snapshots back, each replica had no entries, term or vote, and was not blank.
It then counts as a voter with its log: an operator may vouch for it, and an empty node may be admitted on the strength of it.
Random histories found a second way. The power fails after a replica's first snapshot has its name, and before it is [listed](M19-an-unreadable-log-without-snapshots.md). The next start has neither that snapshot nor the log, and is not refused.

**Cause.** Only a start that sees both the loss and the snapshot made the replica blank. Later, a snapshot that the log had no record of was taken for one whose first record a crash had cut off.

**Fix.** A start cannot tell those apart, so such a replica is blank.

**Cost.** A restore or a recovery that accepts loss writes the snapshot before the first record. A crash between the two now leaves that replica blank.
After a restore it is mended by its peers, if it has any. A recovery must be run again; nothing had been acknowledged by then. No format changes.

**Tests.** TestASnapshotThatReturnsAfterItsLogWasLostIsBlank and TestASnapshotThatWasNotListedYetComesBackBlank. Neither case was run on real processes.
The cost was tried on those: the source of a recovery was given its log from before, and a second recovery brought the group back with its data.

**Tested** by a model that did not write the fix: two of three real nodes started without logs or snapshots, and then with their snapshots. `status` called both disks damaged or empty, and `recover --yes` left the groups alone. The power cut before a snapshot is listed was not tried.
