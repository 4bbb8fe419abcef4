# 177. Two needless waits in a cold election, and the search of a large cluster

## The waits

[P2](bugs/P2-a-voter-lost-in-a-cold-election.md) left two cases in which a voter that is lost in a cold election made verdicts wait 5 s. Both now take under two timeouts in their stories. Neither was staged on real processes.

**A trusted voter kept its trust if it had a write under way** when it was asked for its vote, since only a durable log may be vouched for.

| Option | Verdict |
|---|---|
| Keep the request until the disk is idle (argued) | It costs a further sync, and a place to keep it. |
| **Give up trust as the vote leaves** | Built, for every such vote. The vote waits for all earlier writes anyway. |

The model's `grant_vote` is the moment at which the vote is durable. So this is `restart`, `vouch` and `grant_vote`, as before, and no step is new. The proofs were not run again.
A voter that has begun a later write by then, as for a tail, still keeps its trust.

**A leader heard new starts after half a timeout,** even if the lost voter could then back no barrier.

| Option | Verdict |
|---|---|
| Always put them off for longer (argued) | It delays a group that needs them for its majority. |
| **Put them off for two timeouts if a voter is lost and a majority of the electors still answers** | Built. To the proof they are lost messages. A first barrier that takes longer is late already, and then still costs the grace period. |

Seventeen planted bugs of votes, recounts, witnesses and vouching were run, and all were caught.

## `unknown` in a large cluster

**It is hardly later than in a small one.** The known issues said so, but the simulator does not:

| A node that has been cut off for five timeouts gets a write for an idle group | 6 nodes | 24 nodes |
|---|--:|--:|
| It has a replica | 411 to 413 ms | 433 ms |
| It has none of any group, and so no pings to go by | 490 ms | 488 ms |

The promise is a lower bound of 400 ms, and clients are told to wait for five timeouts. So that half of the entry is gone.

**It was needless more often than it had to be.** A search tries about 25 relays before the write is told, in the order of the nodes' IDs, and each group searched alone.

| Option | Verdict |
|---|---|
| Ask all 319 others first (argued) | The only complete answer. But after an outage of the network, or for a dead group, that is 100,000 handshakes just when verdicts are due. [Journal 97](97-a-budget-for-searching.md) has that collapse. |
| **Try the neighbours that answer pings first, and the peer that any group of the shard heard last twice in a timeout** | Built. It needs no dial at the origin. Both stories, with 64 nodes, fail without it. |

A node whose only way is through one stranger among hundreds can still say `unknown`. That stays a known issue.

## Tests that changed

| Test | Change |
|---|---|
| TestVerdictsDoNotWaitForALostVoterThatHadAWriteUnderWay, TestVerdictsDoNotWaitForALostVoterIfTheFirstBarrierIsSlow | They have lost their marks, and must pass. |
| The planted bug "a replica in doubt vouches for itself" | The same bug, in the line as it now reads. |
