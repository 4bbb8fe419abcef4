# 64. Catching up in the background

## The problem

On five machines at about half of capacity, a node that came back after 15 s took the p99 from 21 ms to 1.1 s, and an empty one to 0.9 s.
Its loss had cost far less. Reading the code gave four causes. They were removed together, so their shares were not measured.

- Raft sent old entries in the data lane, up to 3 MiB for each of 64 groups at once. Live entries, forwards and read checks waited behind them.
- Snapshots for all groups began at once, at a fixed 400 MiB/s, and all came from leaders. That rate had three exceptions: slower for a learner, a minimum for a starved transfer, and a wait for an unfit disk.
- A frozen node's sockets and queues went on filling, and it worked through all of it when it woke.
- A woken replica was trusted, so its node's reads waited for it.

## The choice

The leader sends only entries of the last one or two election timeouts. It tells a member that lacks older ones that it is *behind*, and names a follower.
The member *fetches* from there, in the bulk lane: entries if the source has them, and otherwise [a snapshot](65-snapshots-as-differences.md) and then entries.

| Question | Answer | The other option (argued) |
|---|---|---|
| Who decides when? | The receiver, for three groups at a time. Only it knows all that its node is taking. | Leaders hold Raft's appends back and release them slowly. That is less code, but leaders still pay, and five of them cannot share out three turns. |
| How fast? | A window of what the path holds plus two chunks, found from each chunk's round trip. That passes both loops, the link and the disk's queue, so it is the one signal that covers them all. | Slow down when live latency rises. That needs a baseline, which noise moves, and a floor. |
| Does it finish? | The window is never below two chunks. A chunk of entries grows by what was written since the last, and a snapshot goes at full speed once the log since its start exceeds its budget. | |
| And if the group needs it? | If too few other voters keep up, or nothing has committed for a period, Raft sends entries as it always did. A fetch then waits for no turn and has the largest window. | |

A link also drops frames once its peer has not read for 600 ms. Nothing more was built for a waking node: the leader stops sending to it within two timeouts,
and its old forwards and leaderships are fenced by terms. A wake after 5 s went from 348 ms to 36.

### Why it is safe

A source serves a request only if it leads the request's term, or has applied an entry of that term. It sends only what it has applied. So all of it is committed, and
is in that leader's log: the receiver gets a message that its leader could have sent, and may acknowledge it. Fetched entries are dropped if the term changes.
A snapshot is still installed then, as before, because the disk has taken it. Both end a grant, as a leader's append does.

The rules of [02](02-rejoining.md) do not ask who delivered an entry, and neither does the proof's `install_snapshot`. One detail of 02 changes: a follower that has
lost entries now fetches them, and gets a snapshot only if they have left the log. A chunk no longer raises the receiver's term.

## What was measured

The machines and the final figures are in the results (`results/catch-up.md` at 54ad0f1e). Each figure is one run, and each variant had its own machines, so small differences mean nothing.

| Chunks queued | Seconds for a replacement | For 64 moves to one node |
|---|--:|--:|
| 1 | 10.9 | 12.7 |
| **2** | 7.8 | 9.5 |
| 3 | 5.6 | 7.2 |

One chunk missed the time, while the median p99 rose only from 25 to 30 ms. The latencies for two and three were lost, so two is simply the least that was quick enough.

Loading chunks took a quarter of a receiver's loop, and up to 17 ms for one that touched new memory. A node that takes replicas may also lead, so loading now runs beside the loop.

| Loading | Replacement: s, and median p99 against usual | Moves to one node | Moves to all nodes |
|---|---|---|---|
| In the loop (e62c1cf) | 5.1 s, 16 against 12 ms | 7.3 s, 15 ms | 2.9 s, 17 and 21 ms |
| **Beside it** | 4.0 s, 15 against 14 ms | 5.3 s, 18 ms | 2.6 s, 18 and 23 ms |

So it is quicker, and no gentler that we could see. On one overloaded machine it was worse in both of two pairs of runs, with a usual p99 that was worse too.

Letting a node fetch for one learner at a time, instead of two, made moves take 12.6 s instead of 8.4, and gained nothing that could be seen.

## Moves on one machine

When six nodes share 8 cores and all of them receive, moves take the p99 to about three times the usual. On an overloaded machine a cap changed nothing, and neither did moving
8 MB instead of 400, so we blamed the moves' handovers. That was wrong. On quiet machines:

| 64 moves of 0.4 GB | Worst second / usual | Met the target | Seconds |
|---|---|--:|--:|
| As built | 2.0 to 7.1 | 0 of 10 | 1.2 to 3.9 |
| As built, with 8 MB | 0.9 to 1.6, and once 11 | 3 of 4 | 1.3 |
| One handover in each round | 2.8 to 4.4 | 0 of 4 | 2.4 to 3.6 |
| One learner at a time | 2.3 to 2.9, and once 0.7 | 1 of 4 | 2.1 to 2.5 |
| That, and 22 MB/s for each transfer (aa131ec) | 0.9 to 2.8 | 5 of 8 | 4.3 to 5.9 |

The window keeps queues short, but it still fills whatever processor time is spare, and here twelve transfers share it with the sale.
The cap helps, but one node would then need 45 s for each GB that moves to it (argued), so it was removed. **This is not solved.** A cap for nodes that lead groups, and none for a node that leads
nothing, might serve both cases. On separate machines the same moves raise the median p99 by two thirds at most.

The code did not shrink. The allowance and its exceptions are gone, but the fetch, the source's part and differences add about 850 lines more than they replace.

## Tests that changed

| Change | Why | As strict? |
|---|---|---|
| The simulator's slow snapshots come from a slow bulk lane, at the same rates. | The sender's rate, which it used, is gone. | The limit is now for each link, not each node, and slows fetched entries too. |
| TestASnapshotIsNotStoredBeforeTheReplacementsThatItRestsOn also holds back `Behind`. | It put off the snapshot by holding back refusals, which no longer start one. | The assertion is the same, and fails without the guard. |
| TestResponsesAndWatchesArriveBySnapshot waits up to a timeout for the replica to catch up. | It waited only until the replica heard its leader, and the snapshot had happened to be there by then. | The assertions are the same, and the wait now has a limit. |
| TestAReceiverThatStartsOverDoesNotKeepATransferAlive is gone. | A receiver that starts over now makes a new request, which ends the old transfer. | The case cannot arise. |
| The long pause takes a chunk from a stale node for no news, and judges `Behind` as it did a chunk. | A chunk has no term now. | The same messages carry the term. |

Each stored snapshot is now also compared with the group's true state. Thirteen guards of this design were removed in turn, and a test failed for each.
