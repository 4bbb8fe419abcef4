# S12. A log that was set aside passed for the newer one, once that was lost

**How it showed.** It came with the fix of [S6](S6-a-failed-read-deleted-a-file.md). A start set the log aside for one group, and the others carried on in a new log.
Its only segment was then removed, or emptied. The next start reported no damage, and every replica came back without what it had acknowledged since, and not blank.
An operator who vouched for that disk could lose writes. Before S6's fix, the loss of the newest segment was noticed.

**Cause.** Only the new log said that the old one had been followed. Without it the old one is whole, just as after a crash before the new one was written.

**Fix.** Once the new log is durable, and before anything is built on it, the start makes an empty file in `log`, named for the old log's last segment and `.aside`.
A log that begins at or before such a mark is damaged. That also holds for one that is read as set aside by a later start. A mark is removed once its segments are gone.

**Cost.** One more file and two syncs in a start that sets a log aside, and one more listing of the folder in every start. Speed was not measured.

**Tests.** TestALogThatWasSetAsideDoesNotPassForTheOneThatFollowedIt and TestDamageWhileALogIsSetAsideIsHarmlessOrMakesBlank.
TestATornStartOfTheNewLogDoesNotHideTheOld stages its power cut by undoing a finished start, so it now removes the mark too.

**Checked** by a model that did not write the fix: its test fails without it, and the store's model, damage and crash tests passed with six times their seeds. No test saw that old marks are removed; TestTheMarkOfALogIsRemovedAfterTheLog now does.
A build of 2cad112 ignores the file, and refuses the new log as before. TestATornStartOfTheNewLogDoesNotHideTheOld still fails with the bug of S9 planted, and the crash tests fail if the mark is made before the log.
