# 367. The archive after a bulk load

**Problem.** On fifteen servers, 50 million keys (20 GB) were loaded at 350 to 600 MB a second. The archiver's link carried about 300, so it lost its place. That is [expected](341-the-archives-bars.md). But it still had no cut when the run ended, minutes after the load.

## What its log showed

| Seconds after the first gap | Event |
|---|---|
| 0 to 68 | Gaps, in a few groups at a time. The last ones came two or three seconds apart, each in one group. |
| 109 | A base ended, which had been begun among the first gaps, and was thrown away. |
| About 169, by the code | The next base began. After a failure the archiver waits for as long as the attempt took, up to a minute. |

A log keeps up to half of its group's size for an archive. So the archiver could be 10 GB behind, and went on reading that. No cut could use it, it shared the link with the base, and each group that was still behind could spoil the next base with a gap of its own.

## Changes

| Change | What it gains by itself |
|---|---|
| A gap ends the base that is being taken. | In that run, the 40 s from the last gap to the end of the spoiled base |
| After a gap, the next base begins one interval later. Other failures still wait. | 60 s |
| At a gap, every group skips to its present entry. The next base begins later, so it has all that was skipped. | Up to 10 GB of reading, and the gaps that this backlog would cause |

The gains are read from the log. **The run on fifteen servers was not repeated.** A test with a fake node and a fake clock has the scenario, and fails without the first or the third change.
The simulator's script `archive` replays every cut after such skips; 1,500 seeds passed. The price is that a load which outruns the archiver for long has bases begun again and again.

## Does one gap need a whole base?

Not in principle: the other groups' copies and entries are still good. But a cut would have to name a base for each group, which changes the format, pruning and `--verify`.
And the gaps that were seen had one cause, an archiver that was behind in all groups. A gap in one group alone follows a lossy recovery, which is rare. So it was not built.

## What limits a base

This is arithmetic on that one run, and no profile.

- The base took about 109 s, which is at most 180 MB a second of keys. Four groups are copied at a time, and a busy node gives about 50 MB a second.
- The entries of 400,000 writes a second are about 60 MB. That leaves 240 of the link, so more copies at a time would gain a quarter at most, and take the room that keeps the reading from a gap.
- Outcomes are in a base too: 6 GB at that rate, with the default retention. So expect about two minutes without a cut after the last gap.
- Only compression at the nodes would gain more. It takes their processors during a sale, and depends on the values. It was not tried.

On one 32-core machine, beside 100,000 writes and 500,000 reads a second and a fault each four seconds, a base of 500,000 keys took 2.1 to 7.2 s before, and 2.2 to 4.2 s now. Three runs of each had no gap, so they show only that nothing is slower.

**Open.** A node fills each reply from its groups in turn. An archiver that is behind can therefore lose its place in the last group while the others' logs have room.
