# 341. The archive's loss, and its cost in the tail

**Problem.** [The archive](245-a-continuous-backup.md#what-it-costs) could lose 2.28 s, against a bar of 2 s. Its cost in write p99, with a bar of 25%, had been measured only at a load that the machine could not carry.

## Causes

These were found by reading, and mended together. What each gains by itself was not measured.

| Cause | Change |
|---|---|
| A second's entries, some 60 MB, were compressed, summed and synced after the cut. That delayed it, and came as one burst on the nodes' processors and disk. | A segment is stored at 12 MiB, and not at 64. At the peak there are several times as many files. |
| The entries that confirm a cut waited for the next poll, up to 100 ms. | Readers ask again 25 ms after a cut is found. |
| A failed attempt was followed by nine times its pause, up to 0.9 s. A cut that a change of leader refuted was not tried again until the next second. | Either is tried again after a tenth of the interval. Pauses still take at most a tenth of the time, but three intervals' shares can be saved up. |
| A shard copied up to 2 MiB of entries in its turn, under a lock for which the other shards waited. | It only hands over the entries, which never change. |

A shorter `--every` would have lowered the loss too, for more pauses. The guess of entry 245, that the pause itself would prove too dear, was wrong: it is unchanged.

## Figures

A quiet 32-core machine had five nodes, the generator and the archiver. Runs were in turn, at 400,000 writes a second and no reads. All of that was served in each run, and no answer was wrong.

    compare/beside.sh VERDICT none|archive|show --rate 400000 --reads-per-write 0 --keys 500000 --duration 12s

| Beside the sale | Write p99, ms | Loss: median, s | Loss: worst, s | Not applied at first |
|---|---|---|---|---|
| Nothing | 356, 25.0, 21.9 | | | 0, 0, 0 |
| The archiver before, on the nodes' disk | 68.1, 38.4, 34.3 | 1.47, 1.33, 1.33 | 1.99, 1.46, 1.37 | 0, 361, 241 |
| **The archiver now,** on the nodes' disk | 44.8, 23.6, 24.2 | 1.18, 1.16, 1.17 | 1.23, 1.20, 1.19 | 0, 0, 0 |
| The same, into memory | 27.4, 23.9, 25.6 | 1.16, 1.16, 1.15 | 1.19, 1.18, 1.25 | 0, 0, 0 |
| Loading and deleting a show | 22.9, 21.6, 25.0 | | | 0, 0, 0 |

The host disturbed the first round: it withheld 14 core-seconds from the first two rows, and 90 from the others. In the later rounds it withheld at most 6.

- **The p99 cost 54 and 57% before, and now −6 and +11%,** each against the same round's run with nothing beside it.
- **The loss is at most 1.25 s.** It is the age of each stored cut just before the next is stored; no node was destroyed in these runs.
- No attempt at a cut failed in any run, so the quicker retry is not measured. By its timers, one failure adds about 0.3 s.
- The refusals that entry 245 left open are gone in six runs. Their reason was not recorded.

**Not measured:** the mix with 2 million reads, which this machine cannot carry beside the writes; a closed loop; a bucket.

**Open.** On fifteen servers, while 50 million keys were written at 600 MB a second, the archiver before this change lost its place in nearly every group, and had no cut for minutes.
It stores one segment at a time, holds 256 MiB, and makes no write wait. So any load that outruns its store for long ends in a new base. That run was not repeated.
