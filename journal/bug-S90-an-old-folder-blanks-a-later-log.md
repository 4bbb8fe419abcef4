# S90. An old copy of the data folder blanks a log that was begun after it

**How it showed.** `log` and `snapshots` were volumes. The small files had been copied to a new volume, and the old ones lay beneath it. Later each node's log was replaced, one at a time.
Then all three nodes started once without the data folder's volume. Every replica was blank, and stayed so with everything mounted again.
`recover --accept-data-loss` kept all 200 keys, and no answer was wrong. 9c0f860 served throughout.

**Who found it.** A tester, on real processes, while trying to break [S80](bug-S80-a-refused-start-gave-up-the-current-log.md)'s fix. It is a cost of [S70](bug-S70-a-log-that-came-back-passed-for-current.md)'s.

**Cause.** A new log gets only the tokens that the data folder names at that time. So it lacks those of an older copy, and a start on that copy makes its replicas durably blank.

**Why it is open.** The start sees a folder that names a token which the log lacks. It sees the same in S70, where the log is the old one and must not count. Random tokens do not say which side is older.
A fix may well be possible, but none was built. These were weighed:

- Count the starts in the tokens, and refuse a start whose log is ahead of its folder. But two copies that have both run count on their own, so the higher count need not be the later one. It changes the names on disk, and would need S70's and S80's fault tests again.
- Copy all earlier tokens to a new log. The data folder would have to keep them all, and so would grow as [the log does](bug-S92-tokens-pile-up.md).
- Keep the replica blank only while that folder is in use. A log that was really given up would then count again beside an old folder.

A mistake in any of them could lose writes. This bug refuses, keeps the data, and stops a group only if too many of its nodes start on old copies at once. S70 was worse, so its fix stays.

**The manual** now says to delete the old copy, and where to turn if a group waits. It also says how to copy a folder: the same tester saw a second pass of `rsync -a` skip a log file whose size and second were unchanged.

**Test.** TestAnOldDataFolderLeavesALaterLogCurrent is expected to fail.
