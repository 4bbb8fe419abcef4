# 346. Shelving a stopped replica

**Problem.** A replica that stops at an entry that does not fit has a half changed state, and cannot take a snapshot. So it pinned the log that all its node's groups share, until the disk was full ([stopped-1](bugs/stopped-1-a-stopped-replica-pins-the-log.md)).

| Option | Result (argued, but for the last) |
|---|---|
| Rebuild the state at the next start | It needs an operator to restart the node. |
| Have the log carry all the replica's entries forward | They may be as large as the log's budget, and would stay in memory. |
| Start the replica again with a lower commit index, and freeze it | After the next restart it would vote and lead with the bad entry, until it met that again. |
| **The store rebuilds the state from the disk, while it runs** | Chosen. With a budget of 256 KiB and ten times that written, the log stays under two budgets. Without it, the log had 2.6 MiB. |

When the replica's turn for a snapshot comes, the store loads its snapshot and replays its entries from the log's segments. The first pass finds the entry, and the second stops before it.
The log carries the entries from there on, as it does uncommitted ones. The commit index stays, so each start tries the entry again.

The store waits for that turn, and does not act at the stop. Until then, a mended release can still replay all that the faulty one had applied.

**Cost.** One group's state is in memory again for a moment, one group at a time.
