# 450. An archive that says when it fails

**The problem.** Models that tested b01ab46a found fifteen ways in which an archiver ran on without cuts, or a restore gave the wrong thing and exited with 0.
Only the recorder ran under the simulator. The session, with its timers, its store and its clock, had one test.

**The rule.** An archiver marks cuts that restore, or says that it does not. A restore gives what was asked for, or refuses.

## Gaps

| Option | Result |
|---|---|
| Read more often, or let a read wait at the node | Not built. A burst can be larger than 4 MiB within any interval. |
| Read the log from the disk | Not built. Its files mix all groups, and are read only at a start. |
| **Keep what an archive lacks, within the node's budget for logs** | Three lines, since that budget already shares itself out among the groups. |
| **Copy only the group that had the gap** | A patch. From half of the groups on, a new base is taken and all groups skip to the present, as before: the archiver is then behind everywhere. |

Three nodes, the archiver and `redis-benchmark` shared three cores, with folders in memory. There were 700,000 `SET`s of 1 KB to one tag, in three alternate runs.

| | Writes a second | Gaps | Most memory of a node |
|---|---|---|---|
| Before | 90,000, 99,000, 84,000 | 1, 2, 2 | 358 to 379 MB |
| After | 101,000, 86,000, 85,000 | 0, 0, 0 | 496 to 566 MB |

In 30 s of that load, a node was killed and the folder was away for 2 s. The last cut was at most 1.2 s old, but for 3.2 s around the folder's absence, and there was no gap.
b01ab46a had two gaps, and reached 3.1 s with no fault. This was not run on several machines.

A base that is under way is finished before any patch. To patch first would give cuts sooner, but a group with a gap every minute would then keep any base from ending, and so nothing would be pruned.

## Time

| Option | Why not |
|---|---|
| The clock of the node that is asked, or the median of those that answer | A survey ends once the leaders have answered, which may be one node. |
| Refuse to run with a wrong clock | That gives up the cuts, which need no clock. |
| Prune by the last cut's time | On a full volume that time stands still, so room would never come. |
| Group time as it is | It stays ahead for long after fast clocks are set right. So its excess is taken off. |

Group time trails right clocks by a message's delay, and a cut must have nothing that was sent after its later date. So if the archiver's clock agrees within a second, the dates are widened to hold by both.

### Two dates

To date cuts by the cluster alone was a wrong guess. With the nodes' clocks wrong for 20 s, a restore brought back the mistake, or all history was pruned ([vault10-1](bugs/vault10-1-a-spell-of-wrong-clocks-spoilt-the-history.md)). One clock had now failed twice, once each way.

| Option | Result |
|---|---|
| Never let a date fall | Not built. An hour's fast spell would give an hour of cuts one date. |
| Read every header for each search | Not built. Two days are 170,000 segments, and a header cannot be checked without the rest of its file. |
| **Keep both dates, and note in each header where one last fell** | The segments form stretches, which are searched one by one. With right clocks there is one. |

- **Pruning.** A cut is old only if both dates are, and no earlier cut is young by both. So a slow spell cannot take what came before it, even with one clock. If all clocks were fast alike, pruning waits until that date is old.
- **Restoring.** Each stretch and each clock may claim `--until` for a cut. The only cut that both clocks put shortly before that time wins. Failing that, the only claim wins, unless the other clock puts its cut later. All else is refused.
- **Naming a cut.** A refusal prints times whose digits after the millisecond come from the cuts' numbers. A plain date would not do: two cuts can share it, and one in a thousand falls on a whole second.

Before `finalize` there is only the archiver's date, so a wrong one shows only where the dates fall. An archiver of b01ab46a drops the note of that, and the segments up to its last then count as one stretch.
If only one clock has a cut near the time, and the other calls that cut earlier, it is restored. It has nothing from after that time by either clock, but may be further short than it seems.

## Refusals

To exit at the first 403 was the first thought. But an archive had outlasted a bucket that failed one request in eight, some with 403, and a change of secrets takes a moment. So a refusal ends the archiver only if nothing succeeds for 15 s.
The same 15 s limit a request that stands still. That limit is in the transport: above it, a part of 64 MB shows no progress until it is done.

A restore without `--until` could be measured against the present. It would then refuse after every disaster, and operators would learn to paste the time unread. It is measured against the archive's own last entries.

## Formats

Headers of segments and backups have new fields, which b01ab46a ignores, so they are written at any level. It would drop a base's patches and mark cuts that do not restore, so those take version 2 of the segment, and level 12.

## Tests

The whole session now runs in simulated time, with the real S3 client, between a scripted cluster and a bucket that stalls, drops, loses replies, refuses, fills and lags. The library's jitter is not seeded, so a seed picks the faults but does not repeat a run exactly.
Each fix was taken out once, to see its test fail.

These tests were changed:

| Test | Change |
|---|---|
| TestAnArchiveTakesANewBaseWhenEntriesAreGone | It restarts the node, and waits until the log is trimmed, since 20 MB no longer make a gap. Its old steps are now TestANodeKeepsABurstThatAnArchiveHasNotRead. |
| TestARestoreUntilATimeUndoesAMistake, TestAShowIsTakenFromAnArchiveOrABackupAndLoadedAgain | They take `--until` from the cut and not from the clock, so that a stall cannot put it 3 s later. |
| TestGroupStartsOverAtAnotherVoter | It counts a word after the header, which now has that word as an address. |
| Those that restore a file, and `local.Config.Backup` | They give `--beside-old`, since the old cluster runs on or its ports may be another test's. The latter also gives `--accept-apart`. |
| The audit's plan `archive` | If a fault has left no cut near its time, it gives the cut that the refusal names, and judges as before. |
| TestCutsAreDatedAndPrunedByTheClustersTime | Its two clocks differ throughout, so its time is now refused. It gives the time that the refusal names, and judges the cut as before. |

TestAnArchiveTakesANewBaseWhenEntriesAreGone had also shown that a held log is bounded. TestAnArchiveHoldsNoMoreOfALogThanTheNodeCanSpare now does.
