# F7. Writes that wait for admission miss the two election timeouts

Close to [W3](W3-a-resend-adds-to-the-backlog.md). **Mended** in [journal 104](../104-a-backlog-in-time.md), up to a count that the guarantees state. What follows is from before that.

**How it showed.** 20,000 writes without `FAILFAST` waited at a node with one core when the leader died. A round trip took 24 ms. Two timeouts after the election, 6,896 were still open.
And `bench faults backlog` called its target met, though it judged only the writes that had been taken, an eighth of all.

**Cause.** A node takes 3,000 writes a core at once ([now for two cores at most](F16-a-node-took-more-than-it-could-decide.md)), and beyond that what it has lately served in 100 ms. Two timeouts allow only a few such rounds.

**Fix.** When writes have waited through an election, a node takes at least 6,000 for the new leader. Only nodes with one core take more than before, and not in an overload.
The benchmark counts the other late writes too, and then says `LATE (known issue F7)`. `--strict` still fails only for writes that were taken.

**What was tried.** With 10,000 at once, real nodes with one core were slower: 80,000 writes took 456 to 537 ms in five runs, against 384 to 435 ms.
Smaller rounds after an election, [tried for the storm](Storm-resends-swamp-a-hot-group.md), left 7,572 of the 20,000 late in the simulator.

**What is left.** No node can commit a backlog of any size in 400 ms, and a write without `FAILFAST` may have another attempt open, so it cannot be refused.
In the simulator, with that round trip, one core decides about 21,000 in time. Five real nodes with one core each, on loopback and a busy machine,
decided 80,000 small writes for one group in 254 to 348 ms (four runs). Of the benchmark's 400,000, about nine in ten were late there.
Large values, and transactions that name much room ([A3](A3-transactions-that-name-much-room.md)), reach the limit sooner.

**Cost.** In those runs, the writes that had been taken before the election needed 106 to 128 ms, where they had needed 51 to 61.

**Tests.** TestTwentyThousandPlainWritesAreDecidedWithinTwoTimeoutsOfANewLeader fails without the fix. TestTwentyThousandWritesOfEachFormAreDecidedInTimeOnFewCores has the other forms.
TestAFarLargerBacklogIsDecidedWithinTwoTimeoutsOfANewLeader is expected to fail.

**Checked** by a model that did not write the fix: its two stories fail without the larger burst. The benchmark gives each node at least two cores, so the fix does not change its times.
On a busy machine `bench faults backlog --strict` missed its target in 2 runs of 13. Real nodes with one core were not run again.

**Checked** too: the check of the story of 20,000 plain writes moved into `expectVerdictsInTime` word for word. Without the larger burst, 6,957 writes are late and the story fails.
