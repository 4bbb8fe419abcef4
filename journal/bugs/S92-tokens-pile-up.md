# S92. Each start leaves a file in the log, and a crash loop can use up the inodes

**How it showed.** On an ext4 that was made with very few inodes, 328 starts used the last one. The disk then failed at each start, with 1.4 GB free. The other nodes went on, and no answer was wrong.
By arithmetic, a restart every 2 s does that to a default ext4 of 10 GB in two weeks. With 200,000 such files and 256 groups, a start took 3 s in place of 0.13 s, since it searches their list once for each group.

**Who found it.** A testing model, on real processes, while trying to break [S80](S80-a-refused-start-gave-up-the-current-log.md)'s fix, which brought it.

**Cause.** Each start that goes ahead adds a token to the log, and a log keeps its tokens for good.

**Fix.** A start that finds more than 32 tokens which the data folder does not name adds them to one file, `log/old-tokens`. Once that is durable it removes their own files.
So a log knows exactly the tokens that it knew before, and the rule of [S70](S70-a-log-that-came-back-passed-for-current.md) is unchanged. A start now goes through the list once, not once for each group.

The tokens that the data folder names keep their files. So an ordinary start does not depend on the new file, as [S82](S82-given-up-became-a-weak-point.md) asks.
If the file cannot be read, or finds no room, the start warns and goes on. Only a start whose data folder names a token that has no file must read it, and is refused if it cannot.
Damage to it can lose tokens, but cannot make one. It may then blank a log beside another copy of the data folder, and never lets an old log count.

**Rejected.**

- Remove old tokens. That was the first design, and caused S80. Keeping only the newest brings that back for any folder that is old enough.
- Make no token at a start that changes nothing. Nearly every start writes a record, so a crash loop would still add them. With no new token at all, a copy of the log from before the last start passes for current, which is S70.
- Give each log one name and a count of its starts. Two copies of a log count on their own, so one could pass for the other.

**Cost.** The file grows by 27 bytes a start, which is 16 MB after those two weeks. Every 33rd start rewrites it, with two more syncs. Speed was not measured.
No version is raised: no release starts on a log of version 7.

**Tests.** TestStartsDoNotUseUpInodes fails without the fix, and has lost its mark.
TestPackingTokensChangesForNoMixWhichLogCounts kills two such starts, or cuts their power, at each step. It mixes what is left with older copies and with a copy that has run on its own, either way round.
It fails if the file's name is not synced, if the file is not read, or if a rewrite drops what it held. TestTheCurrentLogDoesNotDependOnItsOldTokens damages the file, and fails its reads and writes.
One of three real nodes had its log on a tmpfs of 100 inodes, and was killed and started 200 times. Before the fix its disk failed. After it the node was ready, with 25 files there. Each ran once.

**Not checked.** Power cuts of a real file system.

**Tested** by a model that did not write the fix: a real node on an ext4 with few inodes was killed and started 400 times. It then had 5 token files, and was ready.
A start that packs the tokens was killed at 50 of its system calls. Each time the node then served every key, with its own folder and with a copy from 33 starts before. Packing under load, between changes of folder and log, lost nothing.
The changed test only lost its mark. Damage to `old-tokens` was only read, and no power cut was aimed at a packing.

As first written, TestPackingTokensChangesForNoMixWhichLogCounts collected its crashes without a lock, and once failed under the race detector. It now has one. Its checks are unchanged.
