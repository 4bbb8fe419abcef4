# N2. One burst of large values stopped writes for good on narrow links

**How it showed.** Three nodes had 100 Mbit/s each, and each was sent one value of 1 MiB for each of 64 groups. That is 14 s of work for the links.
After 200 s most had no answer, the links had carried 7 GiB, and small writes hung too.

**Cause.** An origin forwarded every write without a receipt again each election timeout, although the first copy still waited in its own lane.
The copies kept the lane full, so it dropped the node's own appends. Leaders gave up, the forwards in the lane were fenced out, and all began again.
The simulator's lanes had no limit, so it could not see this.

**Fix.** The transport tells how many bytes a lane has taken, and how many of them still wait in its queue or its socket (`world.Backlog`).

- An origin repeats nothing until all that it had sent has left the lane. If that is 64 KiB or more, it then has the usual time to be answered.
  At first small writes had that time too. But it doubled every wait on a lane that was only a little busy, so two lost forwards took three timeouts.
- It holds a forward of 64 KiB or more back while 16 MiB wait in the lane, which leaves room for appends.
  That limit rises by an eighth of the bytes that overtake the forward. With a fixed limit, the groups that come first in a turn took all the room:
  under steady load some of 48 groups had no write answered in 15 s, while others had 18. Now each has 6 to 15.
- The receipt for a large entry, or for a repeated forward, goes in the control lane, and so does not wait behind the leader's appends.

The simulator's lanes now have the transport's limits, and tell their backlog.

A write that waits in the leader's ledger has no receipt yet, and is still repeated when the origin's lane is idle. A follower that falls behind on a narrow link may fetch entries that are on their way to it.
In three runs of the test on real processes, the links carried 260 to 501 MiB, where about 256 would do. Which copies made up the rest was not traced.

**Cost.** One more field in a receipt, in the peer protocol's version 11. A system call for each large forward. While other traffic keeps 16 MiB in a lane, a large write waits its turn,
and so do its group's later writes at that node. On a busy lane, the repeat of 64 KiB or more comes up to a timeout later than before. Peak throughput was not measured.

**Tests.** TestALostForwardIsRepeatedInTimeThoughItsLaneIsBusy, TestAWriteThatWaitsInItsLaneIsNotForwardedAgain, TestLargeWritesOfOtherGroupsKeepNoGroupOutOfTheLane, TestOneBurstOfLargeValuesEndsOnNarrowLinks (16 s for 14 s of work), and TestABurstOfLargeValuesDoesNotClogNarrowLinksWithCopies on real processes.

**Checked** by a model that did not write the fix: groups that starved and a repeat that came late were found and mended, as told above. The test on real processes fails without the backlog: 44 of 96 writes had an answer when the links had carried 1,152 MiB.
With it they carried 268 to 350. The changed given test has the same load and limit, and fails without the backlog too. The remaining copies were not traced.

**Checked** again, by a model that did not write the later fix: the tests of the rising limit and of the early repeat each fail without their change. Bursts of 10 and 60 kB to 64 groups, on lanes of 2 to 50 Mbit/s, ended about as soon with the early repeat as without.
Either way most such writes were forwarded about twice, and leaders fell in some runs ([N6](N6-a-leader-deposed-for-its-backlog.md)).
