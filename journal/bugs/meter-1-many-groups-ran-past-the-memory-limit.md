# meter-1. On 64 groups, COPYs still killed the nodes

**The deaths are mended, and the elections are open.**

**Found by** a model that tried to break the fix of [data-2](data-2-a-sequence-ran-past-the-memory-limit.md).

**How it showed.** 3,000 `COPY`s of 1 MB, spread over 100 tags, killed nodes with 1.5 GiB, in some runs at every start. Each write was within the new limit. With one group, they got `OOM`.

**Cause.** The bound on unapplied work was for each group. 64 leaders each proposed 16 MiB and one write more before any stamp said that the node was full.
Each group's evaluators also kept the effects of their last write, unless its entry was large.

**Fix.** The leaders of a node share one such bound (`core/quota`). Only work that a command's size does not account for counts, and each group may have 64 KiB of that without asking, so ordinary writes never wait for another group.
A leader that has used the pool up goes behind those that were waiting. A write that keeps over 2 MiB takes the whole pool while it is evaluated. Evaluators let go after heavy work.

**Tried first.** Asking the pool only after a write had been evaluated. No node died, but every group built its 30 MB in vain, and 76 of 100 transactions got no result.

**What remains.** With three nodes on four cores, 100 simultaneous transactions of 30 MB still cause elections. In six runs, 17 to 39 were cancelled, and in two of those runs two got `unknown`. No node died, and the peak was 800 MiB.
The pool counts what the leader estimates. Work that an unsure forecast has misjudged is bounded only for each group.

Taking turns more strictly cannot end the elections, since one such transaction is enough. With three nodes on three cores, one alone caused 2 and 0 in two runs, three caused 19, and nine 44.
A write is evaluated and applied in one piece, on the thread that also answers for its shard's other groups, and the leader grew by 130 MB for it.
We tried letting the `COPY`s of a transaction share one copy of their value. That halved the growth, but one transaction still caused 4 and 0 elections. A hundred caused 18 and 65, against 80 without it. It stayed out.
What is left is to apply one write over several turns, which needs a state that hides half a write from reads and snapshots, or a limit on work far below 32 MiB.

**Cost.** Heavy writes of different groups take turns, and so do the writes behind them in their groups. A leader that waits looks again at its next turn, which may be a tick later.
At first it also waited for groups that could not commit: see [kernel-1](kernel-1-a-stalled-group-held-up-healthy-ones.md).

**Tests.** TestTheLeadersOfANodeTakeTurnsAtHeavyWork and TestHeavyWorkHoldsUpNoLightWriteAndEndsWithItsLeader in `internal/core/machine`.

**Expected to fail:** TestTransactionsThatCopyAllTheyMayCauseNoElection
