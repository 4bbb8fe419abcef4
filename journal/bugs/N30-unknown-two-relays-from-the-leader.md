# N30. A node that reached a majority, but not its leader, said unknown

**How it showed.** `verdict chaos --seed 1 --duration 4m` failed `cut-off-only` in three runs of three, with 18 to 62 violations, also at 9c0f860.
Scattered cuts left n1 a link with n3 only. Through n3 it reached four of five voters. The fifth, n5, had no link with n3, but kept a majority and so stayed leader.
In the run that was traced, n5 led every group for which n1 said `unknown`. A slow link at another node had no part in it. No write was lost, and no verdict was untrue.

**Who found it.** A testing model, on real processes.

**Cause.** The node was wrong, and the checker right. A route had at most one relay, and this leader was three links away.
The simulator had counted such a node as cut off, though the guarantee does not.

**Fix.** A route may have a second relay. If an origin's probes of the leader go unanswered, and a majority answers directly or through one peer, it probes the leader by way of that peer and a follower.
It takes that route once the leader has answered along it. Two relays are enough, since the origin's majority shares a voter with the leader's.
A node that reaches fewer than a majority looks for no such route, and says `unknown` as before.

**Cost.** One more byte in every message between nodes, in the peer protocol's version 13. A few more probes while a relay is sought.
Two relays can be taken where one would do, if they answer first. The effect on speed was not measured.

**Tests.** TestANodeThatReachesAMajorityButNotItsLeaderIsServed, TestALeaderIsReachedThroughTwoRelaysBesideASlowNode and TestASecondRelayIsReplaced fail without the fix.
The simulator's `inMajority` is stricter: it now includes a node that reaches a majority through one peer, if the group has a working leader.
Such a node must give a verdict within two timeouts. Before, it had to answer within four, and could say `unknown`. The codec's test has a second relay in its route.

In simulated clusters of six and seven nodes, each direction of each link was cut with a chance of 30%. Without the fix, 7 of 400 had such an `unknown`. With it, none of 1,200 had one, or a write without an answer.
Clusters of over 16 nodes were not tried.
Seed 1 then passed `cut-off-only` in both of two runs. Each failed `prompt` for two writes, at 421 to 493 ms, while the simulator's tests shared its four cores.
Seeds 2, 3 and 4, chosen beforehand, passed `cut-off-only` too. Seeds 3 and 4 passed every check, and seed 2 failed `prompt` for one write, at 508 ms.
All five late writes waited behind a read on an ordinary connection, which is [P6](P6-a-verdict-waits-in-line.md). The simulator's seeds 1 to 1,500 passed.

**Tested** by a model that did not write the fix: on real processes, a node whose only peer had no link with the leader said `unknown` before the fix, and was served after it, in clusters of 5, 7 and 28 nodes. One that reached only a minority, or was then cut off, said `unknown` within 0.5 s.
With 109 such cuts among other cuts, kills, pauses and lost disks, 430,000 writes and 385,000 reads showed no loss, stale read or wrong order. Seeds 1 and 2 passed `cut-off-only`. An earlier run of seed 1 failed it, while several other clusters shared its four cores; that was not traced.
With 48 nodes the fix fell short. If the one follower that reaches the leader answers before the rest of the majority, the route was never found, and every write was `unknown` in three runs of three. A peer that is a replica could be tried so late that one write was `unknown`. Both are mended: [N35](N35-a-second-relay-in-a-large-cluster.md).
Loops, the number of probes and replaced processes were only read. The new `inMajority` holds for every node that the old one did. A node that it adds may no longer say `unknown`, but its time now counts from an election, if there is one, so it can be more than the former four timeouts.
