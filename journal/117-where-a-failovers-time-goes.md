# 117. Where a failover's time goes

## The problem

At 700,000 operations a second, the slowest call after a kill took 79 to 94 ms and after a freeze 108 to 137, which is more than at d6876b1. We suspected the client's credit.

**That guess was wrong.** A throwaway build logged each stage of each group in nodes and clients. With both credits switched off, a kill still took 91 ms for writes and 114 for reads, and a freeze 105 and 139.
The slowest call was nearly always a read that had waited at a follower, or a write that was resent to the new leader. The time went into syncs in a row, and into working off the backlog.

## The stages

Five nodes on a quiet 32-core machine. Each cell is the range, over the faults, of the median group's time in ms after the fault. The last is each fault's slowest call, inside the client.

| | Faults | Leader given up | Campaign | Elected | Term closed | First call served | Slowest call |
|---|--:|--:|--:|--:|--:|--:|--:|
| Kill, before (credit off) | 3 | 3 | 7–10 | 18–29 | 28–40 | 34–45 | 68–110 |
| Kill, now | 4 | 2 | 4–5 | 8–10 | 14–16 | 16–20 | **36–39** |
| Kill, now, while the host was noisy | 2 | 6–8 | 9–10 | 16–17 | 25–29 | 30–32 | 53–75 |
| Freeze, before (credit off) | 3 | 30–33 | 36–41 | 53–54 | 62–70 | 68–75 | 117–134 |
| Freeze, now | 6 | 27–33 | 29–36 | 33–41 | 40–49 | 43–51 | **67–90** |

**The floor** is about 25 ms for a kill and 48 for a freeze. Detection takes 2 or 25. The votes, the term's first entry and the caught writes each need a sync, about 4 ms with their hops at this load.
The hottest group's backlog is then worked off by one shard, at about 4 µs a call: 5,000 calls after a freeze. On these virtual machines much of that is page faults: a megabyte of answers took 1 ms in one fault, and 7 in others.

## What changed

| Change | What it gains by itself |
|---|---|
| **A campaign waits for no write of the old term.** It waited for "a vote on its way to the disk", but tested only that the replica had ever voted, and had any write under way. | With syncs of 50 ms, campaigns began after up to 181 ms, and now within 12. |
| **Votes are asked for while the candidate writes its own.** It leads only once that is durable, so it still cannot lead a term twice. | 4 to 8 ms at this load; 120 to 340 with those disks. |
| **Reads are confirmed while the first entry commits, and the second entry goes with the first.** Reads wait for that one, which carries the time. | From the close of the term to the first answer, 3 to 6 ms, from 5 to 7. |
| **Rivals wait for three of the disks' write times, twice over.** One's own latest write may have found the disk idle. | Two of 41 such groups had a second candidacy, and none of the 12 that we looked at now. Not measured apart. |
| **For 100 ms after a leader is lost, every task gets a loop of its own.** Loops are called by what tasks have lately cost, which says nothing of a backlog. | In a freeze, the median group's slowest write fell from 73–91 ms to 65–78. The nodes use half as much processor time again meanwhile. |

With syncs of 50 ms, a group now elects in 0.11 to 0.25 s, and took 0.38 to 0.85. The rows "now" also have the faster client and the heap's huge pages, which came in between.

Only a campaign without a pre-vote asks early. In a handover the old leader still works, and a candidate whose disk has stalled would end its term. A story of the simulator showed that.
The proof's `campaign` now takes any entry for the end of the log, durable or not, and holds. Its rounds of reads never needed a committed entry, which [journal 101](101-a-failover-with-fewer-rounds.md) had overlooked.

## Tried, and not kept

| Design | The slowest write and read in each freeze, ms | Without it |
|---|---|---|
| No pacing after a suspicion | 105–146, 108–140 | 99–103, 117–134 |
| Caught reads are spread over all followers | 88–121, 89–122 | 77–129, 87–120 |
| Caught reads wait in the client for the new leader | 94–110, 91–95; on the final code 73–85, 69–85 | the same; 65–81, 67–90 |
| Batches of 256 KiB of answers, and a turn ends after one | 60–72, **60** | 65–81, 67–90 |

The last is the next thing to try. It had only two faults, gained nothing with one group on four cores, and its cost in throughput is unknown.
With that one group, these gained nothing either: resending writes before reads, bundling the reads that wait for a leader, sizing a connection's output at once, and rarer collections.

## Where the targets stand

The slowest call may take 50 ms more than usual. [A kill meets that](../results/current.md). A freeze misses by 5 to 13 ms, and a cut by 20 (92 and 94 ms). Detection and the backlog that it leaves are the bottleneck.
A silent zone may take 100 more: one fault took 98 ms in all. In the other, 44 groups elected within 150 ms, twice the zone's share, and the slowest call took 200. We did not find out why.
700,000 is less than half of today's capacity. With 1,000 clients, a kill cost 1.13 and 1.08 commands for each call; the target is 1.2.

## Late writes that the new timing showed

Two seeds failed `late-write`, for causes that were there before. Both need a node that has just started, and let a plain write enter the log after 700 ms without a leader.
A first echo that had waited out a cut passed for distance. And a late status that named the node itself as the leader passed for a sign from one.

## Tests that changed

| Test | Change |
|---|---|
| The simulator's check `durable-vote` | It demanded a durable vote of whoever *asks* for votes, which was the mechanism. It now demands it of whoever sends an append or a heartbeat. |
| The planted bug "votes asked for before the term is durable" | It is now "leading before the term is durable". The seeds catch it 5 times in 89. |
| The simulator's invariants | They look at a candidate as it asks for votes. They had its members of the turn before, and so failed `leader_has_electors` wrongly if it had just applied a change. |
| `bench faults commands-kill` and `commands-freeze` | Stricter: under 0.9 commands for each call is a miss. Clients that had collapsed met the target. |

While every campaign asked early, TestRetentionChangesUnderFaults and TestAnOldCursorIsGoodAtANewReplica failed at one timing each. They pass unchanged with the final rule, perhaps only by their timing.
The first takes only `no-leader` for the refusal of an unsent write, though `overloaded` is one too. The second was not looked into.
