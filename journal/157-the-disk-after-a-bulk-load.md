# 157. The disk after a bulk load

For ten seconds after 5M keys were loaded, writes had a p99 of 50 to 110 ms. [Journal 151](151-freeing-files-stalls-syncs.md) blamed the freeing of files. **That is one cause of two.**

A trial build had switches that could be changed while it ran. Five nodes shared 32 EPYC cores and one virtual disk. Rates are for each node, and each row is a few samples of 2 s. The three sittings had different hosts.

| Sitting | | Thousands a second | Write p99, ms | Mean sync, ms |
|---|---|---|---|---|
| 1 | As it was, the first 10 s | 1,462 to 1,695 | 46 to 82 | |
| 1 | **Nothing is ever freed**, three runs | 1,274 to 1,484 | mostly 51 to 87 | |
| 2 | Nothing is freed, and snapshots get 64; 125 MB/s | 1,841; 1,795 | 26; 29 | 1.2; 1.7 |
| 3 | The new freeing at 51 to 54 MB/s, snapshots at 70 | 1,949; 1,971 | 23 to 27 | 1.5 |
| 3 | The same build, offered 2.0M: freeing at 5 to 10 MB/s, snapshots at 46 to 56 | 1,464 to 1,992 | **2.9 million requests failed** | 20 to 41 |

So on some hosts, or at some times, the disk is simply short of bandwidth after the load. In the last row's worst seconds, the snapshots' rule implies that they took two thirds of it.

## Freeing

| Option | |
|---|---|
| Steps that grow when the last were slow (151) | One run: p99 54. It frees fastest when the disk is busiest. |
| Keep all files, and reuse them (argued) | The log shrinks by 2 GB as the snapshots grow, and neither can use the other's files. |
| **One file at a time, 4 MiB a step, and a rest of 32 times the step** | Chosen. A folder's freeing takes 3% of the disk's time, however slow that is. |

There is no rest if the disk has less free than 4 GiB or than its snapshots, or if over eight files wait. The log gives up one large segment for each that it fills, not four.
Each folder now has its own count of bytes being freed, so those of the log are room on the log's volume.
The cost: a load's space comes back in about a minute of writing, not in ten seconds.

## Bandwidth

Snapshots earn three bytes for four of the log's, and 32 MiB a second besides. They now earn the latter only for the time in which no sync has been waiting for over 5 ms.
The bound on the log's size rests on the first part alone. **This is argued from the last row above, and its gain was not measured by itself**, since a slow disk cannot be had at will there.

## Together

In three runs in turn (`git show 85e34205:results/current/closed-loop.txt`), write p99 fell from 68, 134 and 99 ms to 58, 103 and 75. **But the median rose from 16 to 22, 34 and 17, and the rate did not rise.**
Slow stretches are milder and longer. The files took 16 to 17 GB, for 14 to 15. Other changes were in that build too, and the slower freeing is a suspect. The stalls are not mended.

## Tests

`TestReplacedSnapshotErodesOnlyOnceItIsDurablyGone` waits for the file to be empty, where it waited for one step to be left, which closing used to free. Its checks are the same.
