# S10. A crash while a second log was set aside dropped its entries unnoticed

**How it showed.** It came with the fix of [S6](S6-a-failed-read-deleted-a-file.md). A start could not read the log, but could read an older one that was set aside.
It crashed while it wrote a third. The next start read everything, yet the replicas came back without the entries that they had acknowledged, and were not blank.

**Cause.** A start replays the segments, and does so again without a log that turns out to be unfinished. The first replay took the gap between two logs for damage,
and emptied the records after it in place. The second found no damage, and used those records.

**Fix.** A replay changes only its own copy of a record.

**Cost.** None.

**Tests.** TestACrashWhileSettingAsideASecondLogKeepsItsEntries. TestStartsThatEachMissOtherFilesLoseNothing found it, and with both this fix and [S9](S9-a-new-salt-hid-the-log.md)'s passed 4,000 seeds.

**Checked** by a model that did not write the fix: its test fails when the replay changes records in place. TestStartsThatEachMissOtherFilesLoseNothing passed 2,000 seeds with the mark of [S12](S12-an-old-log-passed-for-a-lost-one.md).
