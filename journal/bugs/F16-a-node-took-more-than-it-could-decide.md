# F16. A node with four cores took more writes than it could decide in two timeouts

Close to [F7](F7-writes-that-wait-for-admission.md), which stays open for the writes that a node has not taken.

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

On an idle machine with 32 cores, in nine runs each of 79947c7 and 9a0cce8, the slowest taken write needed 212 to 270 ms before, and 130 to 166 after.
Of all writes, 256,000 to 307,000 were late before, and 291,000 to 306,000 after. So in the median run about 5,000 more of them are late.

**Cost.** Only nodes with three cores or more change. In three alternate runs there, a closed loop of 20,000 calls did 1,169, 1,283 and 923 thousand a second before, and 1,053, 1,065 and 1,083 after: a tenth less in the median.
Its slowest write took 197 to 492 ms before, and 301 to 522 after. At 400,000 a second nothing changed. With 20,000 writes pending at a kill, the last verdict took 36 to 49 ms before, and 34 to 56 after. No format changes.

**Test.** TestANodeWithManyCoresTakesNoMoreThanItDecidesInTime fails without the fix.

**Tested** by a model that did not write the fix: the change is to the system, and no test was loosened. But it does not mend the broken promise, which is for every write that a node holds.
The strict check passes because the system now takes half as many writes, and only those are judged. The rest are as late as before, and count as F7. The figures above say so, but this bug is better called moved into F7 than mended.
One cost is not listed above: a node with four cores may refuse a smaller burst of `FAILFAST` writes. Of 10,000 at once at an idle node, 1,943 were refused as `overloaded` in one run of three, and none in three runs before the change.
That was on a busy machine, with two real cores for all nodes. The benchmark was not run again.
