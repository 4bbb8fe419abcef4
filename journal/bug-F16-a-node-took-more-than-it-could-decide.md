# F16. A node with four cores took more writes than it could decide in two timeouts

Close to [F7](bug-F7-writes-that-wait-for-admission.md), which stays open for the writes that a node has not taken.

**How it showed.** At 12c09b1, `bench faults backlog --strict` failed in CI, on a machine that its host did run. 1,323 of 48,014 taken writes were late, and the slowest needed 486 ms, where 400 are allowed.
On a machine that others used too, it missed in 2 runs of 16, with 479 and 787 ms. So did 9c0f860, in 1 run of 8, so no recent fix brought it.

**Who found it.** CI.

**Cause.** A node takes a burst of writes on trust, before it has served any. That is meant to be 100 ms of work, and was 3,000 writes for each of up to four cores.
But nodes that have just started, with 64 groups and five replicas, needed 210 to 370 ms for their 12,000. A fifth of the processor time went to page faults, and a seventh to collecting garbage.
The backlog behind them then kept about as much in flight. So a group that was elected a little later, into that flood, needed longer still.

**Fix.** At most two cores count for the burst, so it is at most 6,000 writes at the default timeout. That is what the brief's 20,000 writes need (F7).
A group may still have what it has shown that it can serve. No test's limit, load or timing has changed.

In eight alternate runs on that machine, the slowest taken write needed 140 to 216 ms, against 240 to 787.
**The backlog as a whole is no faster.** Half as many writes are taken before the election, so the strict check judges 24,000 and not 48,000.
Of all 400,000, 285,000 to 313,000 were late, against 261,000 to 332,000. The benchmark still reports those as F7.

**Test.** TestANodeWithManyCoresTakesNoMoreThanItDecidesInTime fails without the fix.
