# S70. A log that came back after its node had rejoined without it passed for current

**How it showed.** In a rolling restart, each node started without its `log` volume, and mended itself in the folder beneath. Then 200 seats were sold.
All nodes were stopped, and started with their volumes. Every seat was free, and `status` was healthy.

**Who found it.** A testing model, on real processes.

**Cause.** Nothing outside `log` said which log was current, except during a lossy recovery ([S15](S15-unmounted-logs-revived-a-group.md)). The old logs agreed with each other, so none was proved old.

**Fix.** S15's record is now the rule. Before a replica counts in a run, `given-up` durably names that run's token for its group. For a replica that is whole, that is at the start.
For any other, the log's writer does it before the first record that is not blank. In every other log the replica is then blank, and keeps its data.
That also covers an old log beneath the mount, and a copy of `log` from before the last start.

One such node mends itself. A majority waits, and loses nothing if each gets back the log with which it last served. The node's log and `status` say so.
The record is by group, so a replica that has not rejoined still gets its log back whole, as in [M17](M17-a-missing-snapshot-voided-its-log.md).

**Cost.** Three more syncs at a start. The log waits for two more when a replica is founded, added or has rejoined; groups in one batch share them. Speed was not measured.
Every member now has a `given-up`. So a start needs room for that file and must be able to read it, and [damage to it](S52-a-damaged-given-up-was-forgotten.md) counts as a lost disk.
A crash between the file and the record leaves the replica blank in both logs. No format changes.

**Tests.** TestALogThatComesBackIsBlankForTheReplicasThatHaveRejoinedWithoutIt and TestALogFromBeforeTheLastStartIsBlank fail without the fix.
TestNoCrashOfTwoStartsGivesUpTheCurrentLog fails without the sync that comes before old tokens are removed.
The helper `failReads` was **changed** to spare `given-up`: five tests fail the reads of every file, and that one was not there before. [M41](M41-an-unreadable-record-of-recoveries.md)'s test holds the refusal.
On three real nodes with bind mounts, the first case freed every seat before the fix, whether the volumes were mounted over running or stopped nodes. After it the reads were refused, and all seats were sold once the volumes were unmounted. Each ran once.
Five nodes did the same, and so did three whose `snapshots` came back, which needed no fix. With the volumes mounted in a second rolling restart, nothing stopped.

**Limits.** A node that rejoined beneath its volume under an older release is covered only from its first start with this one, which takes the log that it finds for the current one.
A copy of `log` from the last run, or of the whole folder, is still an old copy in the sense of the fault model. A `given-up` that is removed protects nothing.

**Tested** by a model that did not write the fix: on real nodes, the first case refused its reads, and served every seat once the volumes were unmounted. No replica was given up by 163 power cuts of ext4 under load, most of them at random moments around a start, by 50 kills at a start's system calls, by upgrades from 9c0f860 and 2cad112, by a restore, or by moved folders. 333 random changes of log under load, on three and five nodes, lost nothing.
The fix had a new bug. A start with `log` mounted but not the data folder is refused, but has by then removed the log's token. With all mounted again every replica was blank, and where that start had also lacked the snapshots, a lossy recovery lost every key. 9c0f860 served them all. An old `given-up` beneath the data folder's volume also blanks the current log.
The costs above showed too: a node whose `given-up` cannot be read, or written, does not start. So the changed `failReads` is less strict than it was.
All of that is now mended: the refused start in [S80](S80-a-refused-start-gave-up-the-current-log.md), the lost keys in [S81](S81-a-log-that-was-given-up-lost-its-entries.md), and the costs in [S82](S82-given-up-became-a-weak-point.md), which restores `failReads`.
The record is now in the names of empty files, so what this entry says of `given-up` and of removing tokens is history. The first case was run again after those fixes, with the same result. The author of those fixes also repeated 152 power cuts, 88 kills and 94 random changes of log on three nodes, which lost nothing.
