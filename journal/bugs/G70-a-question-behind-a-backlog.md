# G70. After an election, the Go client's question waited behind other groups' backlog

**How it showed.** In the audit's `surge-sale` at f9dbbfc, 74 of 340 verdicts in the default Go client were late, up to 573 ms after the election. Tagged connections were in time.

**Who found it.** A model that did not write the code, in the audit, on real processes.

**What the record shows.** Node 3 was killed. Node 1's groups had a backlog from before that: their writes took up to 904 ms, and at its end were answered in the order in which they were sent.
In that time, node 1 answered the audit's own connections within 140 ms. The late verdicts came just where that order puts them, after the backlog, and before the writes that were sent next.
Of the 74, 71 were about the closed term, in four groups. Node 1 was the new leader of one, and a follower in three.
The record names neither the client nor the node that a Go call went to. That they shared one connection to node 1 is inferred from this order.

**Cause.** When its leader's connection breaks, the client sends `FATE` to one other replica, on the connection that all groups share.
It leaves the question there if that node leads, or names the new leader, and is not silent. A node that works through a backlog is never silent, and pushes the new leader ahead of that backlog.
So nothing bounded the wait, though any replica could have answered.

**Fix.** One election timeout and 10 ms after it hears of a new leader, a default client asks a second node about each write of an earlier term that has no verdict. That is the leader, or a follower if the leader has the question. The first answer counts.
It asks no sooner, because until then `term-closed` can make it send the write again, perhaps into the same backlog.

**Cost.** One more `FATE` for each group and 1,000 such writes, and perhaps a connection to a follower. There is none if verdicts come within a timeout.

**What stays open** belongs to [P1](P1-late-verdicts-in-a-surge.md). The other three writes, which were the slowest, were first sent to node 1 as the new leader. They waited in the same backlog, and committed. No other node can decide such a write.
A verdict is also late if the second node's connection has a backlog too.

**Tests.** TestByDefaultAVerdictDoesNotWaitForOneConnectionsBacklog and TestASecondNodeIsAskedOnceAndTheFirstAnswerStillCounts fail without the fix. TestNoSecondNodeIsAskedAboutTheNewTerm holds its limit. All use a fake clock.

**Tested** by a model that did not write the fix: on five real nodes, default clients went through a proxy that held up writes, questions and their replies, but not pings or pushes. Each write incremented a key of its own.
Of 532,000 writes under 96 kills, pauses and cuts, each took effect exactly as told, none was `unknown`, and none was sent after its outcome. The clients asked 21,491 second questions, and in 15,305 cases both nodes gave a verdict.
In the three runs with faults in quick succession, 653 writes were sent again after a second question, before their callers had an outcome. By reading, a further election allows that. The run with one kill at a time had none.
With one node's replies 1 s late, the slowest `not-applied` that a client had asked for came 246 ms after the write began. Without the fix, 36 of 64 took about 1 s.

**Not checked.** The plan `surge-sale` was not run again, so the backlog in these runs was a proxy's, and not a real surge's. The simulator's clients are patient, so they do not use the fix.

`surge-sale` was then run with eight seeds. The first case's passed, and one other had 21 late verdicts, up to 499 ms: see the audits (`results/audit.md` at 69a0d942).
