# S92. Each start leaves a file in the log, and a crash loop can use up the inodes

**How it showed.** On an ext4 that was made with very few inodes, 328 starts used the last one. The disk then failed at each start, with 1.4 GB free. The other nodes went on, and no answer was wrong.
By arithmetic, a restart every 2 s does that to a default ext4 of 10 GB in two weeks. With 200,000 such files and 256 groups, a start took 3 s in place of 0.13 s, since it searches their list once for each group.

**Who found it.** A tester, on real processes, while trying to break [S80](bug-S80-a-refused-start-gave-up-the-current-log.md)'s fix, which brought it.

**Cause.** Each start that goes ahead adds a token to the log, and a log keeps its tokens for good.

**Why it is open.** No fix was built. These were weighed:

- Remove old tokens. That was the first design, and caused S80. Keeping only the newest brings that back for any folder that is old enough.
- Make no token at a start that changes nothing. Nearly every start writes a record, so a crash loop would still add them. With no new token at all, a copy of the log from before the last start passes for current, which is [S70](bug-S70-a-log-that-came-back-passed-for-current.md).
- Give each log one name and a count of its starts, so that one file stands for all earlier ones. That may mend [S90](bug-S90-an-old-folder-blanks-a-later-log.md) too, and has the same difficulty: two copies of a log count on their own.

**The manual** now says which files an operator may remove: those that the data folder does not name. That cannot make an old log count. But a start on an old copy of the folder then blanks the log, as in S90.

**Tests.** TestStartsDoNotUseUpInodes is expected to fail. TestTokensThatNoFolderNamesMayBeRemoved holds the manual's advice, which was not tried on real processes.
