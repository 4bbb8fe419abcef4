# S80. A start that was refused gave up the current log for good

**How it showed.** Three nodes were started with `log` mounted, but not the data folder. Each refused. With all mounted again every replica was blank, and no group served.
The recovery that followed [lost every key](S81-a-log-that-was-given-up-lost-its-entries.md). One start on an old copy of the small files also blanked the current log.

**Who found it.** A testing model, on real processes, while trying to break [S70](S70-a-log-that-came-back-passed-for-current.md)'s fix, which brought it.

**Cause.** A start removed from the log each token that the data folder did not name. But that may be the wrong copy of the folder. And the store did all its work before the node looked at its identity.

**Fix.** Two rules, each of which mends the first case.

- A log keeps its tokens for good. No start can know that one is obsolete.
- The node checks its identity and `claims` before the store changes anything. It gives up other logs only once its ports are open, or before a replica's first record if that comes sooner.

**Cost.** One empty file stays in `log` for each start that goes ahead. Nothing removes them. The small files are read twice.
A refused start still makes the lock and any missing folder, and removes unfinished snapshots. One that fails later, as on a port that is taken, has opened the log as any start does.

**Tests.** TestAStartThatIsRefusedForItsFolderChangesNothing and TestAnOldDataFolderLeavesItsLogCurrent fail without the fix. TestOnlyAStartThatGoesAheadGivesUpOtherLogs holds the growth.
TestNoCrashOfTwoStartsGivesUpTheCurrentLog was **changed** to call `MarkCurrent`, which now does that part of a start, and to fail if it finds no point to crash at.
On three real nodes, the first case and the old copy each served all 200 keys. S70's first case still refused its reads, and served every seat once the volumes were unmounted. Each ran once.

**Not checked.** No test fails if the node does not call `MarkCurrent`, since each replica's first record does the same.

**Tested** by a model that did not write the fix: on real nodes, the first case and the old copy served all keys. No current log was given up by 280 power cuts of ext4 under load, most of them around a start and 120 with the log on its own file system, by 82 kills at a start's system calls, or by 100 starts of each node on a taken port. Nor by a restore, by a start of 9c0f860 in between, or by folders moved with cp, tar or `rsync -c`. S70's first case still refused its reads, and 75 random changes of log lost nothing. The changed test still fails if the token is not synced.
Two limits showed. If the log was replaced after the small files were copied, one start on that old copy still blanks it for good. On all three nodes that needed `--accept-data-loss`, which kept every key; 9c0f860 served.
And a crash loop can use up the inodes: on a file system with very few, the disk then failed at each start. With enough, 1,574 kills did no harm. With 200,000 tokens and 256 groups a start took 3 s.
Those are [S90](S90-an-old-folder-blanks-a-later-log.md) and [S92](S92-tokens-pile-up.md).
