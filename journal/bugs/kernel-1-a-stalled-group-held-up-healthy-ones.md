# kernel-1. One group that could not commit stopped its leader's healthy groups

**Found by** a model that tested the core. The fix of [meter-1](meter-1-many-groups-ran-past-the-memory-limit.md) had caused it.

**How it showed.** Two of a group's three disks were frozen while it had 20 `COPY`s of 1 MB open. In a healthy group with the same leader, a `GETDEL` of 100 KB, and every write behind it, waited 11.7 s.

**Cause.** A leader held its part of the node's pool until its entries were applied, however long that took.

**Fix.** A share no longer counts against a group that has overtaken it: one that has applied an entry which it proposed over an election timeout after the share last took work.
A leader that waits for the pool proposes an empty entry each quarter of a timeout, so that it can. It gives way only to waiters that could be admitted and still ask, since a stalled group may wait too.

Groups that stall together, or are equally slow, overtake nothing. So they still share one limit, and get no more in while they are stalled.

**Considered, and not built.** Excusing any share that has been still for a timeout. If all disks stall, one more group is then admitted in each timeout, and meter-1 returns when they recover.

**Result.** In the finder's script the slowest write takes 0.01 s, or 0.17 s if the `GETDEL` comes 80 ms after the `COPY`s.
3,000 `COPY`s of 1 MB over 100 tags killed none of three nodes with 1.5 GiB. Their peaks were 781 to 843 MiB in two runs, against 760 to 850 before.
With all disks frozen for the first 7 s, they were 777 to 855 MiB, against 643 to 724, in one run each.

**Cost.** A heavy write of a healthy group, and the writes behind it, can still wait about 1.25 election timeouts and a round, each time that a stalled group takes the pool.
Each set of groups that stalls at a time of its own may hold another 16 MiB and one write.

**Tests.** TestGroupsThatCannotCommitShareOneBoundAndHoldUpNoOther in `internal/core/machine`.
