# 123. A leader's checks are answered as they arrive

## The problem

A closed loop of 20,000 did 1.4M operations a second with a third of 32 cores idle. So it was bound by latency, and five sixths of its operations are reads, whose median was 12.5 ms.
At that load a node's round lasts 2 ms. A read waited for the leader's intake and shard, for a follower's next round and shard, and for the leader's again.
Checks and their replies were also over half of all messages, and each woke a shard.

All figures here and in entries 124 to 126 are of five nodes and one generator on a 32-core EPYC virtual machine, with `flash-sale` and fsync. Every answer was checked, and none was wrong.
**Unless stated, a figure is one run of 2 s with 200,000 keys**, and compares only with those beside it: the host's other tenants moved the same binary by a fifth between sittings, and at times halved it.

## Options

| Option | |
|---|---|
| Ask only two of four followers (argued) | Half the messages, but a frozen follower would stall reads until a tick. |
| One confirmation for each pair of nodes (designed, not built) | It needs a new message and level, a numbering of the node's rounds, and a table of terms at each peer. Beyond the next row it saves only the encoding of the checks, about 2% of a node's time on four cores. |
| **The receiver answers from a copy of the replica's term** | No shard of a follower is involved, and nothing changes on the wire, so it works beside 7ce2934a. |

A host hands out a `Responder` whenever a replica's term, trust, generation or list of incarnations changes, before any frame of that turn leaves. It withdraws it at once when the replica is stopped.
A check that does not match it exactly goes to the replica as before.

So a reply may come from the state before the turn that is under way. Nothing of that turn has left the node, so no peer can tell this from a check that arrived just before the turn.
That is the proof's `answer_round`, which is therefore unchanged; the argument itself is not machine-checked.
The simulator answers from the copy of the previous turn. It caught both planted bugs as stale reads: a copy that is renewed late (seed 3), and one from a replica in doubt.

## Results

| Closed loop of 20,000 | Thousands a second | A server core-second | Read median, ms |
|---|---|---|---|
| Checks go to the shards | 1,510; 1,535 | 118; 124 | 12.5; 12.3 |
| Answered on arrival | 1,780; 1,769; 1,732 | 127; 121; 119 | 10.0; 10.2; 10.3 |
| And peers are read within a round, and a second batch of reads waits 1 ms, not 5 | 1,951 | 132 | 8.8 |

The last two changes were measured only together. A reader of a peer that is woken while it runs still waits for the next round, or a flood would keep the shards from their turns.
The wait between batches grows with the number in flight, so that 64 batches still cover a distant leader's round trip.

**We guessed wrong** that it would save processor time. On four busy cores it seemed to save a fifth, which was noise. At 240,000 a second it saves nothing: it removes a third of the shards' messages, but adds writes to sockets.

## Tests

None was removed or loosened. The fake `Outside` in `host`'s tests has the new method.
