# 339. One show from an archive

**Problem.** To undo a mistake in one show, an operator had to found a second cluster, and copy keys out of it with a program of their own.

**Decision.** `restore --tag` replays the archive, or reads a backup a group at a time, and prints the matching keys as JSON lines for [`verdict load`](338-loading-and-removing-a-show.md).

| Question | Choice | Why not the other (argued) |
|---|---|---|
| Write into the cluster, or to a file? | A file | It can be read and edited first, and `load` already keeps what has been sold since. |
| How are collections read? | By the ordinary reads, evaluated on the state, through the walk that `import` has | Reading rows directly would be a second copy of each type's layout, and of a stream's pending entries. |
| Expiry | The time that was left, as in a restore | Keys expire by a stopwatch, which has no date. |
| A pool's unsold holds | Left out, and counted in a message | A pool cannot be renamed, so it must be one write, and its holds could be too many for one. Their buyers lose a hold, and no sale. |
| Members that are not UTF-8 | The whole line in base64 | JSON would alter them silently. |

A million keys came out of a backup of 74 MiB in 2.1 s, with 121 MB of memory, on two cores of a busy machine. An archive still needs memory for all groups.

**Left.** `restore` refuses while the old cluster answers only for an archive. A backup's file has no addresses, and 1b9dac7c restores one beside a serving cluster.
