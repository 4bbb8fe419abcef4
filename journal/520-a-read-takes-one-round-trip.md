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

## Tests

The proof has two new steps, `tell_round` and `confirm_told_round`: voters may answer before the leader, or after it has changed its members. Without the rule on members, it has a counterexample.
The simulator answers checks only between turns, so a new check looks at the table whenever an append or an answer leaves. Eleven planted bugs are caught. No test was removed or loosened.
