# 550. A hot group whose writes queue leaves a worse host

## The problem

On 15 servers, the hottest group's leader crashed. The next one's host withheld 10 to 30% of its time, and it kept the group for the last two minutes, while three other voters had idle cores.
The origins of that set refused 11M writes that had never left them, and some 180,000 times found their credit spent. The leader's own origin refused 1.2M, so the way to it was not the limit.
We take the limit to be the leader's one thread for that group. The run has no profile from that time, so the part of the outcomes' expiry is not known.

No rule applied:

| Rule | Why not |
|---|---|
| The balance | The group was most of its leader's weight, so any receiver would have had more than the giver. |
| A bottleneck ([312](312-a-hot-group-leaves-a-narrow-link.md)) | It counts only waits on the way. These writes waited inside the nodes. |
| A slowdown ([358](358-leaders-by-what-a-host-leaves.md)) | It begins at 1.5 times the median node. This one was at about 1.4. |
| The weakest member | Another was weaker. Single peers suspected the leader for moments, and it never lost the group by that. |

We had guessed that all nodes looked overloaded, and so could be given nothing. But three of them were given other groups meanwhile.

## The rule

A node also counts as a bottleneck while most of its work is in groups whose writes queue, its hot group is heavy, and some voter has no such queue and a host that leaves it a quarter more.
After 3 s the group goes to such a voter. The rest is as in 312: what the node served is its limit for five minutes, so the group does not come back.

Slow followers make writes queue at every leader, and then nothing moves. Nor does anything among like hosts: a plain overload would otherwise try every node, with an election each time.

## Checked

**The model of placement** has the run's shares, like hosts, queues everywhere, and a group that no node can carry.

**Five processes,** one core each, with 200,000 operations a second on one group for 25 s. [The script](patches/550-slow-leader.py) puts a busy loop beside the leader and one other node.
One machine cannot withhold time from some nodes only, so [a patch](patches/550-withheld-from-a-file.patch) has those two report it. Three runs each, in turn, on a noisy machine:

| | Where the group ended | Operations that failed | Median time to settle, ms |
|---|---|---|---|
| Before | on a slow node; to and fro between both; on a sound node | 0; 500,002; 226 | 72; 758; 21 |
| After | on a sound node, by this rule each time | 1,999; 0; 180 | 26; 13; 15 |

## Not mended

- Two nodes that are slow for another reason than their hosts can keep a hot group, or pass it to and fro. The script shows that with an unpatched build.
- Leaders are not balanced in a round in which replicas take steps. A drain ran in the last minute of that sale.
- **Not run:** the sale on 15 servers. Its records do not say whether the leader reported its queue. In the local runs an overloaded leader did so steadily.
