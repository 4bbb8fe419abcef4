# 72. Where a lost node's groups go, and how they come back

## The problem

The replica with the newest log ran first. A cut reaches the followers at slightly different times, and groups share frames, so that was the same node in every group:
it won 14 of 14, and took twice its load. Afterwards, probation, 3 s of patience and five handovers a second left a healed node empty until the next fault.

## Successors

| Option | Verdict |
|---|---|
| Any replica that can win runs, in a fixed order | It spreads the groups by number. The hottest may go to the busiest node. |
| Each candidate states its node's load | Argued. All groups elect at the same moment, so all would choose the same node. |
| The newest log gives its tail to the chosen node | Argued. It adds a round trip and a write to the failover, and a node that was cut off earlier may lack megabytes. |
| **The controller names an order for each group beforehand; the first that can win runs** | Built. |

The controller deals each node's groups out in advance, from the heaviest, and sends the order with its poll. Each replica states only its own place,
so replicas with different versions of it still agree. Without an order the newest log runs, as before. Votes are unchanged, so safety is.

On five machines a frozen node's 13 groups went 3, 3, 3 and 4. When a cut reaches the followers 75 ms apart, only two of them can win. So the balancer also acts after
100 ms, and not 3 s, while some node leads less than half of its share. That covers both the fault and the return. Handovers go one to a node in each of the controller's rounds.

We first made the balancer quick for every imbalance. Its own test then showed handovers under a steady load, in three seeds of five.

## Why handovers failed

About one in forty failed, and the group had no leader for 100 ms. We guessed that the old leader campaigned while the new one's vote was on its way to the disk,
and wrote a story for that. It passed without any fix: the reply that unseats the old leader waits for the same write.

A real cause was an order of two steps. A replica tells Raft of a commit that it has heard of by a made-up heartbeat, unless it is a candidate. It checked that
*before* taking Raft's output. If the request to lead came in the same turn as such news, the heartbeat ended the new candidacy, and the votes were wasted.
TestAHandoverSucceedsThoughItsReceiverHearsOfACommitAtOnce fails without the fix. We have not shown that this was the only cause.
