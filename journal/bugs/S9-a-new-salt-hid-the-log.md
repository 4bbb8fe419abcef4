# S9. After a start that could read none of the log, an ordinary restart lost the new log

**How it showed.** It came with the fix of [S6](S6-a-failed-read-deleted-a-file.md). A node could read none of its segments, began a new log, and rejoined.
At a later start, with nothing wrong, it said that it held no log, and kept only its snapshots. On a majority that loses writes.
A power cut during the new log's first write hid the old log in the same way.

**Cause.** A batch counts only with the log's salt, and a start took that from the last file that had a header. A start that can read no header draws a new salt.
The old segments are later reused, and the spare one keeps its old header until it is written. So the old salt won, and no batch of the new log matched.

**Fix.** A log that is begun afresh skips a segment number. So each run of consecutive numbers has its own salt, taken from a header that names its own file.
The writer goes on with the salt of the segment that it continues. If a run has no such header, the last salt in the folder is used, as before.

If the new log has one segment, and exactly its first block is destroyed, it is not seen. [The mark](S12-an-old-log-passed-for-a-lost-one.md) then shows the damage.

**Cost.** None. The format is the same.

**Tests.** TestALogOutlastsTheReuseOfOneThatCouldNotBeRead and TestATornStartOfTheNewLogDoesNotHideTheOld. TestStartsThatEachMissOtherFilesLoseNothing found it.

**Checked** by a model that did not write the fix: 58,000 logs from crashes at every point, half of them also damaged, were read by this code and by that of 2cad112. Both found the same in each.
The audit's `kills`, `disks` and `power-cuts` found nothing wrong. Both tests fail with one salt for the folder.
