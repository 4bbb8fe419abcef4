# G101. The Go client took its own full queue for a failed node

**How it showed.** A `Patient` client started 200 writes of 1 MiB over a link of 100 Mbit/s, with a `Timeout` of 25 s. The link needs 16.8 s for them, and nothing failed.
The client sent 295 to 329 MiB and took 24.5 s or more. Up to 56 writes ended as `Unknown`, and one had 275 attempts. No answer was wrong.

**Who found it.** A testing model, on real processes.

**Cause.** A connection refuses commands once 64 MiB are queued, and that was reported like a connection that cannot be opened. So the client left the leader, and queued all its writes again for a follower.
The window stayed open, since the link was behind and the nodes were not.

**Fix.** Once 48 MiB are queued for the node that a group would use, its requests are held, as they are by a full window. They go out in order, or end by the same rules, with `ErrOverloaded`.
They are held before they are sent, so no rule about outcomes has changed. Pings and questions about open attempts still go, in the 16 MiB that are left. The queue of a silent node holds nothing back.

**Cost.** Requests are held from 48 MiB on, and a client that is not `Patient` refuses them within two election timeouts. It took 61 of those 200 writes, and refused the rest unsent.
All groups at that node wait, also those with small requests, which used to go round it. Room goes to the group that looks first, not to the oldest request.
Each request costs one more lookup of a node, which was not measured.

**Tests.** TestAFullQueueIsNotTakenForAFailedNode fails without the fix. `internal/settle/queue_test.go` holds the order, the time of the verdict, and what is not held.
The first case was run again, with one hash tag and with 64: 200 attempts, and all committed in 16.8 s. At 200 Mbit/s, with the leader lost after 2 s:

| Leader | Without the fix, 1 run | With it, 2 runs |
|---|---|---|
| killed | 19,442 attempts, 63 `Unknown`, 25.8 s | 324 attempts at most, all committed, 11.2 s |
| frozen | 420 attempts, all committed, 13.8 s | 262 attempts at most, all committed, 8.6 s |

**Not checked.** The simulator's clients have no such queue. By reading, the limit of 64 MiB can still be reached, with the old effect: if groups add over 16 MiB at the same moment,
or if requests go to another node than the group's best, as with `SpreadReads`. Neither was seen.

**Tested** by a model that did not write the fix: the first case took 200 attempts, and all committed in 16.8 s. With the leader killed or frozen during it, no write ended as `Unknown`, and none had over two attempts, with or without `Patient`.
About 2,000 writes of 1 MiB on a narrow link, under 35 kills, pauses, resets and dropped connections, all committed and were read back, nearly half of them under the race detector.
Small writes and `Cancel` in other groups at the full node were not starved, but waited for seconds. The order of held requests was only read.
