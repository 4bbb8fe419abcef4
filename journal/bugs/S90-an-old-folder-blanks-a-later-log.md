# S90. An old copy of the data folder blanks a log that was begun after it

**How it showed.** `log` and `snapshots` were volumes. The small files had been copied to a new volume, and the old ones lay beneath it. Later each node's log was replaced, one at a time.
Then all three nodes started once without the data folder's volume. Every replica was blank, and stayed so with everything mounted again.
`recover --accept-data-loss` kept all 200 keys, and no answer was wrong. 9c0f860 served throughout.

**Who found it.** A testing model, on real processes, while trying to break [S80](S80-a-refused-start-gave-up-the-current-log.md)'s fix. It is a cost of [S70](S70-a-log-that-came-back-passed-for-current.md)'s.

**Cause.** A new log gets only the tokens that the data folder names at that time. So it lacks those of an older copy, and a start on that copy makes its replicas durably blank.

The start sees a folder that names a token which the log lacks. It sees the same in S70, where the log is the old one and must not count. Random tokens do not say which side is older.

**Fix.** The data folder and the log each have an empty file `start-<number>`. A start raises the number before any replica counts: durably in the data folder, and then in the log.
So after any crash, a log has the higher number only beside another copy of the folder than it was last used with. If that folder would blank a replica, the start is refused, and changes nothing.
The tokens are as they were, and alone say whether a log counts. The number can only turn a start that would blank a log into one that is refused.

The number is the time in milliseconds, or else one more than the last. A plain count was built first. But if two copies of the folder had both run, it favoured the one that had run more often.
The log that served last could then be blanked, and an older one spared. With one line of history, no clock matters.

**Rejected.**

- Copy all earlier tokens to a new log. The data folder would have to keep them all, and so would grow as [the log does](S92-tokens-pile-up.md).
- Keep the replica blank only while that folder is in use. A log that was really given up would then count again beside an old folder.

**Cost.** Two more renames and two more syncs at a start. Speed was not measured. One node on such an old copy used to mend itself, and now waits for an operator.
If its later folder is lost, the refusal names a file to remove, and the start is then as before. No version is raised: no release starts on a log of version 7.

**Limits.** A start on an old copy of the folder together with a log of that time is not refused. That copy is then the one that served last, and blanks the other log if it meets it, as S70 requires.
If the clock was also set back between the runs of the two copies, they can be taken the wrong way round. One mix is then blanked as before, and the other is refused. Neither counts.
A start that finds no room for the number goes on without it, so a copy of the folder from just before may blank the log as before.

**The manual** says to delete the old copy, and where to turn if a group waits. It also says how to copy a folder: the same testing model saw a second pass of `rsync -a` skip a log file whose size and second were unchanged.

**Tests.** TestAnOldDataFolderLeavesALaterLogCurrent has lost its mark. It fails without the fix, and so do these three:

- TestOfEveryMixOfFoldersOnlyAnOldDataFolderIsRefused kills four starts, or cuts their power, at each change to a folder. It mixes what is left with every earlier state, either way round, while the clock stands still.
  An old log is blank and never refused, an old folder blanks no log that counts, and the numbers never change whether a log counts.
- TestOfTwoCopiesThatHaveRunOnlyTheLaterGivesUpTheOther also fails with a plain count.
- TestAnOldDataFolderIsRefusedBeforeAnythingChanges also tries a log that cannot be read or is set aside, and follows the refusal's advice.

TestAStartGoesOnWithoutRoomForItsNumber holds the order of the two numbers.
On three real nodes with bind mounts, the first case served none of 200 keys before the fix. After it all three refused the old copy, and then served every key.
Given their old logs, they still refused reads, as S70 requires, and served every key with the later ones. One node that followed the advice mended itself. Each ran once.

**Not checked.** Power cuts of a real file system.

**Tested** by a model that did not write the fix: on three real nodes the first case was refused with no file changed, every key was served with the right folders, and the refusal's advice worked. The same held with the numbers set years ahead, which stood in for a clock set back.
Under load, 51 starts on old copies of the folder (25 refused), 33 on old logs, 13 changes of log and 663 kills during starts lost nothing. No sound node was refused after 109 power cuts of ext4 with the log on its own file system, 119 kills during upgrades from 2cad112 and 9c0f860, a restore, or moves with cp and tar. The changed test only lost its mark. The limit for two copies that have both run was only read.
An older fault showed, which the numbers do not stop. A folder that is copied during a run may name that run's token for only some groups. One start on that copy teaches an old log the token for all of them. Done on all three nodes, the old logs then passed for current beside the real folders, and up to 190 of 200 sold seats were free.
