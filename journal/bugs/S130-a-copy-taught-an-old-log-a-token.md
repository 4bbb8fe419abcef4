# S130. A copy of the data folder from the middle of a run let an old log count

**How it showed.** The small files of three nodes were copied while only some groups had that run's token. Then 200 seats were sold. Each node was started once, alone, on its copy and its log from before the run.
Then all started with their current folders and those old logs, and 164 to 190 of the seats read as free.

**Who found it.** The author of [S90](S90-an-old-folder-blanks-a-later-log.md)'s fix suspected it, and a testing model showed it on real processes. It comes from the design of [S70](S70-a-log-that-came-back-passed-for-current.md).

**Cause.** A log that meets another's token makes the groups blank that the folder names with it. It then recorded that it knew the token, which counted for every group.

**Fix.** It records the token for each of those groups alone. A log's own token is still one file. The fix is that testing model's.

**Cost.** A start on a new or an old log makes one empty file for each group, until they are packed. It fails if the volume has no room for those names. No release has these files, so no version is raised.

**Test.** TestACopyFromTheMiddleOfARunLetsNoOldLogCount fails without the fix. The first case was run nine more times. The start with the old logs was refused, and with the current ones all 200 seats were sold.

**Tested** by a model that did not write the fix: the first case was refused twice more. Old and new logs were swapped with 1,024 groups, while groups moved, after tokens were packed, and around 59 power cuts, and a start on an old log was killed at 54 points. No write was lost, no old log counted, and no current log was made blank.
The cost is real: with 256 groups, a start on a new log with 400 inodes failed, where it had not before, and succeeded once there were more. Apart from this fix, a start was seen to go on after a sync of a folder had failed for lack of room.
