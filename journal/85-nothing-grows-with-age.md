# Nothing grows with the cluster's age

**The problem.** At d6876b1 every replaced disk slowed the cluster for good, even after its node was removed. On five nodes, 100 replacements took idle traffic from 1 to 11 MB/s,
and the closed loop from 149,000 to 51,000 operations a second. At 300, 70% of the CPU was in `Incarnations.Of`.
Every message between replicas carried the whole list of incarnations, and its receiver scanned that once for each item. So did every record in the log, which that profile did not show.

The list cannot just be cut down. Reviews had found two losses there: a replica that catches up passes through memberships that its source has left, and a group can add the old process of a node that it has never had.

| Option | Why, or why not |
|---|---|
| Rely on the map, now that each incarnation is committed | A map can be missed for a whole move. That is the second loss. |
| Keep only the members' numbers | Both losses, unless each gets a rule and a proof of its own. |
| Send only a version, since commits are in one order | Two bytes. But data would wait for the map and its file, and the lists in d6876b1's folders are in no such order. |
| Drop a removed node's number | The first loss again. It is now a planted bug, and its story fails. |
| **Send a digest, and keep removed nodes as runs of IDs** | Chosen. The first three were argued, not built. |

**Messages.** A replica sends a peer its list until that peer has shown the same digest. A receiver takes a bare digest only if it has taken in that list. Otherwise it drops the message, and asks.
So each message either says what it said before or is lost, and the proof stands as it is. All groups learn the map's whole list, so they share one digest, and a frame gives its 8 bytes once for each shard. A cluster with no replacement sends none.

**Removed nodes** get the highest number. IDs are never given twice, so adjacent ones merge into a run, and the list has at most two items for each present node, and one more.
This knows more than before, not less. It also closes a review's open finding, that a recovered group starts with no numbers: it has the map's within a hundred ticks.

**Records** have the list when it changes, and in each segment's first batch.

## Measured

Real processes on four cores of a shared machine: five voters, ten spares and 64 groups. The spares were wiped N times in all, and each voter once. Then N more nodes joined, were wiped, and were removed.
Idle traffic is the loopback's bytes in 4 s. The rate is `bench --rate 0` for 4 s at the end, in turns with a new cluster.

| | d6876b1, N = 100 | Now, N = 1,000 |
|---|---|---|
| Idle MB/s, new; then with each voter restarted | 1.64; 2.46 | 1.13 and 0.98 (two runs); 1.13 |
| With the replaced nodes still members | 4.64 | 1.27 and 1.14 |
| After the removals | 13.94 | 1.14 and 1.13 |
| Thousands of operations a second, new | 108, 141, 110 | 101, 127, 124, 152 |
| The same, aged | 33, 46, 47 | 121, 124, 130, 107 |

The medians are within 1% for idle traffic and 3% for the rate, but a new cluster differs from itself by more than that. Our guess is the number of heartbeats that share a packet, which restarts alone change.
The old release had 4 s to settle, and the new one 10. A thousand *different* replaced members were tried only in the simulator.
Ten seconds after the removals a node had about 69 MB, against 36 when new. Removed nodes stay on the roster for a minute, and until the next map. We did not check that this explains it.

## What else grew

Found by reading each table that is keyed by a node or a replica, and listing a folder's files.

| What | With | Now |
|---|---|---|
| A replica's senders and clock readings; a leader's answers to reads | moves | Dropped with the member. |
| An origin's last replies to probes | moves | Dropped after an election timeout. |
| The transport's incarnations; the controller's last report of each node | removals | Dropped with the node. |
| The loop's list of destinations | removals | Cleared at 4,096. |
| Reserved incarnations | replacements | Gone; see [journal 84](84-one-rule-for-empty-folders.md). |
| The map, tombstones, the ledger, the roster, recent callers, marks | | Were bounded: by the nodes, one a group, an hour, a minute, seconds, and the code. |
| `log/old-tokens` | restarts | **Still grows,** by 27 bytes a start. It lets a log be told from an old copy of its folder, of any age. |
| A Go client's view of health | nodes that it has seen | **Still grows,** by one small item each, until the client is closed. |

**Tests.** TestMessagesAreNoLargerAfterAThousandReplacements and TestRecordsAreNoLargerAfterAThousandReplacements count bytes.
No test was removed. TestAReplacedNodeDoesNotCountAfterItsReplicaIsRemoved shares its unchanged story with a new one, and fixtures lost the unused replica ID of an incarnation.

## The independent check

By a model that did not write the design. No stale process counted in the audit's plans `replace` and `drain` (226,000 calls), or after 18 wipes in the middle of moves.
A replacement that d6876b1 had made still ends the earlier folder after the upgrade, and a further restart. The one changed story checks all that it did before. The thousand replacements were not measured again.
