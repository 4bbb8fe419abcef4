# 520. A read takes one round trip

## The problem

With 470 clients, four reads in five come to a home that does not lead their group. Each batch, of about six reads, cost an index request, a round of checks at the leader, and a reply.
That is two round trips, and two flushes of the follower's replica beside the leader's. Index requests and their replies were the commonest messages: 137,000 a second, against 62,000 appends.

## The design

A node already answers checks from a table, with no shard's turn ([272](272-one-check-for-a-node.md)). From level 12 a leader's row there also has its commit index, and a check can ask for the rows that have changed since a version.
So the asking node has a copy of each peer's table. A *direct read* waits at its origin until, in answers to checks that were sent after it arrived:

- the leader of term T has named its commit index;
- a majority of the leader's members has been trusted and in term T, with the same generation and incarnations. The asker may be one.

Its own replica then answers, once it has applied that index. The answer tells it of the commit, so it waits for no append. A leader's own reads take the same way.
A direct read is in no batch. Its group is not flushed when it arrives, nor when it is answered, unless entries must be applied first.

| Danger | Rule |
|---|---|
| The table is read during a turn, which may have answered a write already | The leader publishes a commit as Raft reports it, before it applies or announces it. |
| A new leader's commit index is behind | It publishes none until its first stamp has committed. |
| The asker has missed a change of members | The row names the leader's members, and the asker must have the same. |
| A replaced process wakes | Its incarnations differ from those of every replica that knows its replacement. |
| A key ends while its leader is paused | The row says from which reading of the stopwatch that needs an entry, and the answer has the node's clock. |
| The asker has another history | The row names the leader's reign. |
| An earlier read of the connection went to another replica | A direct read waits for it, and for the index that it saw. |

Whenever that does not work out, the reads go in batches as before: at once if the leader's row is of no use, and otherwise once no read has been answered for a tick.
The group's later reads do too, until a check would have confirmed them. So a follower that reaches only its leader waits once, and no timer ends that state.

Batches also remain for level 11, for nodes without a replica, and for clusters with more nodes than groups. There a follower would send four checks in place of one request, with nothing to share them.

## Measured

One commit with direct reads off and on, in turn, on a quiet 32-core machine with `results/current/measure.py`. No answer was wrong, and no call failed. The host withheld 1.4 cores in the first run, so discount that one.

| | Batches | Direct |
|---|---|---|
| 470 clients: thousands a second | 828; 1,031; 1,037 | 1,162; 1,191; 1,149 |
| …the servers' µs for an operation | 17.6; 14.5; 14.4 | 12.9; 12.6; 13.3 |
| …read p99, ms | 41; 30; 30 | 27; 25; 26 |
| …read median, ms (one profiled run) | 18.9 | 15.2 |
| 1,024 groups: thousands a second; read p99 (one run) | 724; 83 | 826; 91 |
| The peak: thousands a second (one run) | 2,975 | 3,183 |
| 240,000 a second: cores; read p99 (one run) | 4.4; 8.9 | 4.2; 8.6 |

So it gains an eighth, and the bar of 1.6 million is **missed**. The two parts, one round trip and no flush, were not measured apart.

**What it costs.** When a check is lost, or a follower is first cut off from the others, its reads wait one or two ticks before they go in batches.
An answer has about 40 bytes for each group that its node leads and has written to since the last, even if the asker reads none of them.

## What is left

Shares of the servers' 13.3 µs for an operation, in one profile with 470 clients:

| | % |
|---|--:|
| Finding keys and making their items | 3.5 |
| The first touch of requests, and copying items to them | 3.2 |
| Handing requests back | 1.8 |
| Confirming, and answering peers' checks | 2.2 |
| Submitting and gathering, with the writes | 1.4 |
| **A read's part of the shards** | **12** |

That is 1.6 µs, and the first row alone would be 0.5. So no change here can gain another tenth. Clients' connections take 33%, and writes most of the rest.
A read's median is five intakes, although its check needs one round trip: the closed loop's 20,000 calls queue for 15 busy cores.

The second row led to prefetching the requests, as batches do. On three shared cores, answering then took 0.45 and 0.46 of the time of applying, against 0.51 and 0.54. That is too little to show in a whole run.

| Not built | Why |
|---|---|
| Reading before entries are applied, if they touch other keys | It would save a follower one pass of the library for each entry, about 2% (computed). But time and expiry change with every entry. |
| Holding reads outside the shards until their check is answered | Submitting is now 0.7%. |
| Leaders' rounds by rows too | Level 11 needs the editions anyway, and one check serves both. |

## Tests

The proof has two new steps, `tell_round` and `confirm_told_round`: voters may answer before the leader, or after it has changed its members. Without the rule on members, it has a counterexample.
The simulator answers checks only between turns, so a new check looks at the table whenever an append or an answer leaves. Eleven planted bugs are caught. No test was removed or loosened.
Recorded histories with homes passed for `bench faults kill freeze cut cut-peers moves`, and for `chaos`.

**One story first proved nothing.** A follower with old members was confirmed by the planted bug, but never applied the index, so it served no stale read. The story now delivers the entries just after the answers.
