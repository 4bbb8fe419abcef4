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
