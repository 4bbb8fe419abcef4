# S13. A log that came back could be vouched for, though its disk was proved to be an old copy

**How it showed.** It came with the fix of [S6](S6-a-failed-read-deleted-a-file.md), and was found by reading. A node starts from an old copy of its folder, and cannot read one group's snapshot.
Another group proves that the disk is old. After a restart the first group has its log back, and counts as merely restarted, so `recover --yes` would vouch for it.

**Cause.** The proof marked only the replicas that were not blank, since a blank one used to stay so until it had rejoined.

**Fix.** Blank replicas get the mark too. One that takes its log back keeps the mark, and so stays blank until it has rejoined.

**Cost.** `status` says `disk out of date` of such a replica, and no longer advises a restart for it. The format is the same.

**Tests.** TestABlankReplicaRemembersThatItsDiskWasProvedOld and TestAReplicaThatComesBackOnAnOldCopyStaysBlank show the two halves. The whole case was not run on real processes.

**Checked** by a model that did not write the fix: each test fails without its half. A chain of logs that were set aside, and what the plan of a recovery makes of an empty replica with the mark, were only read.
