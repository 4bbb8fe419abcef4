# N110. A restarted node without a replica never learnt the new term

**How it showed.** A node without a replica of a group had restarted. The group then had two elections, and its first leader led again.
A gateway that could not reach the replicas turned to that node. It got `term-closed` for every write, and an old term from `LOCATE`, for about 3 s or more. No answer was wrong.

**Who found it.** A testing model, on real processes.

**Cause.** A node that knows no group time cannot refuse a `FAILFAST` write, so it only asks about one that names a later term than its own. The leader answered promptly, and sent no status, since the question had come to the right node. So nothing made the node probe.
A caller that named the present term got `no-leader` in the same way.

**Fix.** A node that asks about a term which it has not heard of also asks the leader for its status.

**Cost.** At most two probes a tick for each group, while callers name such a term. The status can come before the answer. That first write is then refused with `no-leader`, as it is at a node that knows group time. No format changes.

**Test.** TestANodeWithoutAReplicaLearnsOfATermThatACallerNames fails without the fix, for a closed term and for the present one.
The first case was run again eight times: each write committed within 198 ms. Before, three runs of five took 2.8 s or more. Without the Go client, `LOCATE` named the true term at both nodes in three runs of three.
2,000 fresh seeds passed. A large cluster and a relayed route were not tried.

**Tested** by a model that did not write the fix: the first case committed within 194 ms in four runs, and without the Go client both nodes learnt the true term in three. The Go client's checker found nothing in 150,000 writes on eight nodes with three replicas, under 33 faults. A large cluster and a relayed route were not tried.
