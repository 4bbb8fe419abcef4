# 272. One check for a node

## The problem

Each batch of reads cost its group four `LeaderCheck`s and four answers, each of which was encoded, decoded, routed to a shard and looked up there. A node that leads 200 groups sent 800 at every intake, to four other nodes.

## The design

A node answers checks from a table of *responders*, one for each replica: its term, generation and incarnations, if it is trusted ([123](123-checks-answered-on-arrival.md)). That table now has an *edition*, which starts at random and rises with every change.

1. A voter's yes names the edition that it came from. The leader keeps that for the term.
2. Later rounds ask for a `NodeCheck` in place of a check of that voter. The node sends one to each peer, for all its groups and shards.
3. The answer names the present edition. If that is the one that the leader has kept, the responder has not changed, and would have said yes. Otherwise the voter is asked by itself, at once.

A round counts only a node check that was sent after it began. So a read is confirmed by the same fact as before, at a moment after it arrived, and no clock is involved.
The leader forgets the editions when its own check would differ: with its term, its generation or its list of incarnations. In the proof, an answer is the step `answer_round` for each of those voters.

It waits for level 11. A node with fewer than two replicas keeps the old checks, since there is nothing to share.

| Not built | Why |
|---|---|
| One message with a list of a shard's checks | With 64 groups on five nodes, a shard leads one group. |
| Asking only a majority | A read would wait for a dead follower until a timer ran out. |
| An edition for each leading node | An election would then disturb fewer groups. It costs the others' reads one more round trip, once for each change. |

## Tests

`TestRandomRunsWithNodeChecks` runs the seeds with node checks, as does any seed at level 11 with enough groups. Three planted bugs each serve a stale read in `TestNodesWithVotersOfALaterTermConfirmNoReadOfADeposedLeader`:
an edition that does not rise, one that is not compared, and a node check from before the round.
