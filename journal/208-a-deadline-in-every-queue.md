# 208. A deadline in every queue

A write that an election has caught is owed its verdict within 400 ms. Three queues had no such deadline: a connection's unread input, a line of the proxy, and the replies that an overloaded Go client has yet to read.
The finds are [history-11](bugs/P1-late-verdicts-in-a-surge.md), [12](bugs/history-12-late-verdicts-with-large-values-pending.md) and [13](bugs/history-13-late-verdicts-with-many-holds-pending.md).

Times are those of a failover's last verdict, from the winner's line in its log. Five nodes share four cores, their data is in memory, and clients have three other cores.
"Quiet" runs had four such clusters on an AMD EPYC with 32 cores that ran nothing else. "Busy" runs had their own cores of a loaded machine.

## Backlogs in connections and in the proxy

The leader is paused, and writes with IDs for its group are at once pipelined to the other four nodes, or to two proxies. Every write counts, also one that the client's machine had not yet sent.

**The cause.** A paused leader is replaced without a time in which the group has none. So the nodes read only a credit's worth, and the rest reached the origin after the election, as new writes that nothing cancels.
The proxy sent 1,024 writes a round, and each round was quick enough to escape its cancellation.

**At a node** (`api/caught.go`), input counts as sent when its connection last ran dry between two commands. A write with an ID that is older than the election by this date is marked as caught.
If it still lacks credit after one timeout, it is read without. The origin cancels it once one and a half rounds no longer fit. A node marks at most 37,000 holds or 32 MiB at an election, since a flood has no end.

**At the proxy** (`proxy/purge.go`), a line whose caught writes need more rounds than are left sends all of their cancellations in one round. Those carry the writes' hashes, so a resend keeps its outcome, and a reused ID is still told so. This needs level 10.
Caught scripts with IDs go that way too, and so get a verdict where they got `NOTREADY`.

Quiet; a third of the failovers each on ordinary connections, on tagged ones, and through the proxy:

| | Late before | Last verdict | Late after | Last verdict | Committed after |
|---|--:|--:|--:|--:|---|
| 20,000 holds of 384 B, links of 500 Mbit/s | 36 of 36 | 447–640 | 0 of 36 | 270–344 | 46–63% |
| 48 values of 1 MiB | 25 of 36 | 326–998 | 0 of 36 | 261–349 | 50–100% |
| 20,000 holds, no limit on links | 1 of 72 | 155–441 | 0 of 72 | 159–320 | All, in 69 |

Of the other three, one had 5% cancelled. Two had refusals, as had one before the change. A tagged connection took a group for leaderless until it had sent the news, and now looks at the map first. It still refuses its excess if an election takes over a timeout.

**The cost.** On the narrow links, about two thirds could have committed by 400 ms. And a client that keeps a connection full of writes with IDs can have some cancelled that it sent just after the election.
Plain writes are left as they were, or a bulk load would get errors at every handover.

What failed, in three to five busy failovers each:

| Tried | Result |
|---|---|
| Read all of it at the election | Late in 2 of 6 on narrow links. Without a limit, as little as 40% committed, where all had in time. The origin takes the slow start for the leader's speed. |
| Read it after one timeout, and leave the origin's rule alone | Late in 8 of 8. That rule needs the backlog's length, and doubles the last round. |
| Besides, the leader cancels what its recent speed cannot commit | Late in 5 of 8, and no gain on top of the final design. Most is already in the log. |
| A connection has caught up once its socket is empty and it has credit | Late in 7 of 10. A socket is often empty while the sender's machine has megabytes more. But then it ends within a command. |

## A surge

[170](170-late-writes-are-sent-early.md) and [187](187-the-long-round-was-spent-unread.md) could not tell the node's part from the client's. Here the generator has two cores, and a light client with 2,000 writes a second has a process and a core of its own.

- **Hot:** one default client offers one group 900,000 writes a second.
- **Spread:** four offer all groups 150,000 writes and 750,000 reads, and the nodes have two cores.

**The nodes' part is small.** Without any change, the light client's last verdict came within 172 ms in all 60 hot failovers, and within 394 in all 20 spread ones.
A trace of the hot client showed rounds of 200 to 340 ms while its node named a long span. So the queue was the client's own. By reading, its callers and its reader take turns at the group's lock, once for each call and each reply.

| Design | Hot: late | Worst | Spread: late | Worst |
|---|--:|--:|--:|--:|
| None | 14 of 60 | 771 | 12 of 20 | 578 |
| A. `FATE` and news on a second connection, always open | 2 of 20 | 538 | 6 of 20 | 702 |
| B. Refuse new calls without the lock at `MaxPending`, and while caught ones are open, there is a queue, and rounds take over 100 ms | 0 of 20 | 365 | 6 of 20 | 870 |
| B, and only the news on a second connection | 2 of 20 | 450 | 10 of 20 | 573 |
| A and B | 0 of 20 | 286 | 8 of 20 | 647 |
| A, B, and a span of at most 100 ms in an overload | 0 of 20 | 251 | 8 of 20 | 647 |
| A, B, and the closed term's verdict before any retry, if two rounds do not fit | 0 of 20 | 361 | 10 of 20 | 771 |
| A, B, and no retry at all then | 0 of 20 | 340 | 5 of 20 | 595 |
| C. Refuse without the lock at `MaxPending` | 5 of 40 | 679 | | |
| D. A client that is refusing anyway refuses all new calls while caught ones are open | 1 of 40 | 528 | | |
| **C and D** | **0 of 40** | **330** | 1 of 10, busy | 533 |

These are quiet runs, with kills and pauses in turn. Their histories were not checked.

C and D are kept. Unlike B, they cannot make a client refuse that is only far from its nodes, or waits for slow disks.
A adds nothing to B, and would double a fleet's connections. Without retries, only about half of the caught writes committed in the spread case, against nine tenths, and it was still late.

| Quiet, in turn | Before | After |
|---|---|---|
| The finder's script, with six failovers and a checked history | Late in 8 of 8; 521 to 935 ms | Late in 2 of 8, with 400 and 467 ms; the others 257 to 340 |
| Writes that commit in it, of 8.1 million | 3.0 to 4.1 million | **2.3 to 2.7 million** |
| `bench faults overload-kill` and `overload-freeze`, with four clients | Late in 2 of 8, with a generator that was far behind | Late in 0 of 8 |

**So the fix costs that one hot client a third of its commits.** Its refusals at `MaxPending` now count as an overload, which probably halves what it has outstanding. With our own generator on two cores, as many committed as before.
On busy cores the finder's script was still late in two runs of two, with 476 and 494 ms.

**The spread case stays open.** In its one traced late failover the light client was late too, so that was the nodes, which have under half a core each.

## What else it costs

Measured as in [207](207-what-the-fixes-cost.md), against the commit before these changes.

| | Before | After |
|---|--:|--:|
| Million operations a second | 1.24, 1.43, 1.41 | 1.34, 1.43, 1.56 |
| The same, with noise | 1.37, 1.35, 1.47 | 1.35, 1.53, 1.39 |
| Write p99, in ms | 28.3, 23.6, 24.8 | 27.0, 23.7, 23.6 |
| The same, with noise | 30.7, 28.3, 24.4 | 28.2, 24.3, 25.2 |
| A cold start's backlog of 20,000, which all commit; ms | 91, 95, 87 | 93, 94, 103 |

**Tests.** TestWritesWithIDsThatAnElectionCatchesUnreadAreReadWithoutCredit, TestAWriteThatWasCaughtUnreadIsCancelledIfNoRoundFits, TestWhatALineCannotCommitInTimeAfterAnElectionIsCancelled, and the two of `settle/caught_test.go`.

A model that tested these changes found that the origin cancelled marked writes after 350 ms even if there was no queue (caught-2). It now does so only if its last round took a sixteenth of a timeout longer than disks and distance explain. TestAWriteThatWasCaughtUnreadIsNotCancelledWithoutAQueue shows that.

## A backlog of 100,000 (K34)

One run of d0d74786 had 97,536 late writes of 1 KB after a cold start, and none cancelled. That did not repeat. Before these changes, on 32 quiet cores, seven runs of eight had their last verdict at 290 to 305 ms, and 45,000 to 68,000 committed. The first run took 444 ms.
On four busy cores, three runs took 600 to 805 ms, though nine tenths were cancelled.

Some such limit must exist. A write with an ID may have another attempt anywhere, so its verdict needs the new leader, and cannot be sent before the election. Each verdict is a reply of its own, which takes some time to send.
A node can bound how many writes it reads, but the rest then wait just as long. This shows that there is a number, and not that it is 100,000: that is what 32 cores manage. [104](104-a-backlog-in-time.md) has a design that reaches two or three times as far.
