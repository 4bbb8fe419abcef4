# N6. A leader is deposed for the backlog in its own lanes

**Expected to fail:** TestALeaderIsNotDeposedForAQueueThatItsLanesShare.

**Also known as** K16 and history-6. A model that checked records of clients' requests sent 192 writes of 1 MiB over links of 100 Mbit/s, with queues of 400 ms. In both runs, small writes had verdicts up to 9.7 s after an election, nodes said `unknown` with no cut, and keys expired 5 to 8 s late. The test shows only the needless change of leader.

**The outage is mended:** see [history-6](history-6-a-burst-on-narrow-links.md). One needless change of leader can remain, and the test shows that.

**Earlier work.** The late verdicts ended with [journal 104](../104-a-backlog-in-time.md), but for the time that one credit needs to cross a link.
`EXPIRED` ended with [journal 156](../156-a-backlog-that-would-expire.md), which also says why the shared queue stays. [Journal 188](../188-which-elections-gain.md) ends most needless copies of a backlog.

**How it showed.** In the simulator, a group was sent 60 kB of writes a second for ten seconds, over lanes that carry 50. Nothing failed, yet leaders kept changing.
With a retention period of 10 s, writes then got `EXPIRED` at a node that was not cut off. After a burst of 150 kB at one node or at each, verdicts came 2 to 25 s after the election.
The audit's `narrow-burst` saw leaders fall on real processes too, and verdicts up to 23 s after the election. No other answer was wrong.

**Cause.** A ping on the data lane waits behind the appends. Followers compare its delay with that of their idle links to each other, and so suspect whichever node leads.
The waiting writes must then cross the lanes again, to the successor and from it, which fills its lanes in turn. The group commits a little all the while, so [the ID floor](P3-writes-expired-in-an-outage.md) moves on.

And the new leader's first entry waited behind the writes of other groups, so even `FAILFAST` writes had their verdicts late.

**Fix.** There are three parts.

- A node samples each data lane every 25 ms. If bytes have waited since the sample before, and the lane moves, it is *full*, and a ping on the control lane says so.
  For half an election timeout, neither end then counts the lane's delay. A lane that does not move is still stuck. One that moves too slowly is still narrow:
  it carries under a quarter of the best that the node's lanes have carried, or another carries half as much again without a queue. That best halves in every two seconds of queueing.
- If a data lane needs over a quarter of a timeout to empty, the messages that close a term go in the bulk lane, unless that has half as much waiting.
  They are the new leader's first append to each follower, and the questions and small answers about earlier terms. No rule of Raft depends on the lane.
- When the ID of a waiting write or question is three quarters of the retention period old, its origin tells the group's replicas, twice a timeout, in the control lane. A leader then holds the floor at that ID, as after an outage.
  An ID that is that old when it comes begins no hold, and a hold ends four timeouts after the last notice. A floor that lags makes no answer wrong, and the proof lets a stamp carry any floor.

Bounding the bytes in flight by each lane's rate was considered and not built. It would make no write without `FAILFAST` refusable, and every busy node would depend on the estimate.

**Cost.** One more field in a ping, in the peer protocol's version 12. Up to 40 system calls a second for each neighbour, and as many pings while its lane is full. Speed was not measured.
One more kind of message, in the same version. A busy origin looks through its waiting writes eight times in a retention period, and every ten timeouts during a hold. A hold makes the outcome table larger.
A full lane that then sticks is suspected up to half a timeout later. A leader whose data lanes alone are narrow stays in office if they never carried four times as much, unless its control lanes show it too.
If all links become far narrower than they were, leaders can still fall until each node's best has come down.

**What is left.**

- A write without `FAILFAST` may have another attempt open, so it cannot be refused, and it cannot commit sooner than its lanes carry it. That is [F7](F7-writes-that-wait-for-admission.md)'s limit, reached sooner.
  An origin sends a group's writes and questions in order, so over 12 MiB of such writes also hold up the questions behind them. A follower that lacks over 1 MiB gets the rest in the data lane.
- One slow origin must not fill the memory of every replica. So the floor is not held at the leader's memory limit while the table has 32,768 outcomes, nor for an ID that is two retention periods old while the table has 262,144 outcomes.
  Such a backlog still ends in `EXPIRED`. TestAVeryOldWriteHoldsTheFloorOnlyWhileTheTableIsSmall holds the second limit.
- If the network has one queue for all lanes, the control lane is slow too, and a full link can lose segments. Both still count. Excusing them would keep in office a leader whose link has just become narrow or lossy.
  Setting `suspect-after` to the election timeout avoids that, at the price of slower failovers.

On real processes, three nodes on three cores took in 100 Mbit/s each, and were sent 32 or 96 values of 1 MiB. There were elections in 4 of 6 runs before, and in 5 of 14 after.
In the eight later runs that were traced, one suspicion was for the data lane, at the very start of a burst and by one node. The others were for silence or for resent segments. The audit's `narrow-burst` was not run again.

**Tests.** TestALeaderIsNotDeposedForTheBacklogInItsLanes, TestALeaderIsNotDeposedForABurst, TestNoWriteExpiresBehindNarrowLanes and TestFailFastWritesHavePromptVerdictsThoughOtherGroupsFillTheLanes fail without the fix.
TestALeaderWhoseLanesAloneBecomeNarrowIsReplaced and TestAFollowerBehindTheOnlyNarrowLaneIsFoundSlow hold what must not change.
TestNoWriteExpiresInABacklogLongerThanTheRetentionPeriod and TestTheFloorWaitsForABacklogAndThenCatchesUp fail without the hold, and TestIDsThatComeOldDoNotHoldTheFloor bounds it. The hold was not run on real processes.
TestVerdictsArePromptThoughLanesAreFull now kills the leader, which it used to see deposed. It is expected to fail, as are TestNoWriteExpiresInALongBacklogOfABusyGroupAtTheMemoryLimit and TestALeaderIsNotDeposedForAQueueThatItsLanesShare.

**Checked** by a model that did not write the first two parts, and who finished the third. That found [N7](N7-dropped-bytes-counted-as-carried.md), [N8](N8-a-leader-gave-up-on-a-slow-append.md) and [N9](N9-entries-sent-again-behind-themselves.md), and no wrong answer.
A question that bypasses its writes is still judged only once its term is closed, so the order does not matter. The simulator's seeds never fill a lane enough for a bypass.
So 2,000 fresh seeds were also run on a build that took it for half of the messages that may, 50,069 times for an append, and began a hold at a quarter of the retention period. All passed, and so did 2,000 on the real build.
In 120 random bursts on narrow lanes, most with a dead leader, every write was decided within 2.5 times what one lane needs for the burst.

TestVerdictsArePromptThoughLanesAreFull is as strict as before: its load, lanes, limit and expected failure are the same. It needs the kill, since the leader is no longer deposed,
and the old leader can now no longer help to commit. On the code before the fix, both forms fail for the same reason.

**Checked** again, for safety alone, by a model that did not write the bypass. Of 4,000 seeds only one used it, so it was forced on for every message that may take it.
Then 600 fresh seeds, and about 900 random stories of cold elections, lost disks and paused leaders, found no fault.

**Tested** by a model that did not write the fix: on real processes, 25 MB were written at once over lanes of 8 Mbit/s, with a retention period of 10 s. Without the hold on the floor 96 of 250 writes got `EXPIRED`, and with it none did, in one run each.
Leaders were still suspected and replaced for their backlog: in 5 of 8 runs with lanes of 8 Mbit/s loaded to about their limit or beyond, and in 3 of 3 with one large write over 0.4 Mbit/s. The machine was busy, and the cause was not traced.

**Checked** by a model that did not write the hold: ten minutes of the soak on real processes, with 456 faults and retention periods of 8 to 20 s, had 510 `EXPIRED` answers, six of them to new writes.
Every one of those IDs was over 8 s old when its group's tracker got it. None expired while it waited there.

**Later attempts**, by a model that did not write the fix, in a review of the fixes.

- *`EXPIRED` at the memory limit* is mended for a group that remembers under 32,768 outcomes. The limit used to end every hold, however little that freed.
  The cost is that such a group can pass the limit by so many outcomes and their responses, and refuses growing writes for longer. No format changed, and it was not run on real processes.
  TestNoWriteExpiresInALongBacklogAtTheMemoryLimit fails without that. It has lost its mark, and now lifts the limit after the last answer, since the simulator's closing checks add a key.
  The same story in a busy group is the new test that is expected to fail. One floor serves all IDs, so a hold keeps every later outcome, and must have some bound.
  Keeping only the outcomes of the waiting IDs would need those IDs in the log. That was not built.
- *One queue for all lanes.* The control lane's delay was excused too while the data lane was full. TestALeaderIsNotDeposedForAQueueThatItsLanesShare then passed.
  But a busy lane on a long link always counts as full, so a leader whose links had gained 100 ms was no longer demoted. That is worse, and the change was dropped. TestABusyNodeWhoseLinksBecomeLongIsSlow now holds it.
- *Late verdicts.* No fix can pass TestVerdictsArePromptThoughLanesAreFull by carrying the writes: 150 kB need 3 s on its lanes, and the limit is 0.4 s. Refusing them could be untrue of another attempt. Nothing was tried.
- [N20](N20-routes-flapped.md) was one reason why a backlog crossed the lanes more than once.

The changes that this bug's first fixes made to existing tests were checked then too, and each is as strict as before. The codec's test gained a sample, and its sample ping a field; it fails if that field is not encoded.
Two stories lost their marks and gained timings. TestVerdictsArePromptThoughLanesAreFull gained only the kill, and still fails for its stated reason. It no longer covers a leader that is deposed and stays up.

**Tested** by a model that did not write the fix for the memory limit: on three real processes, 100 writes of 10 kB waited behind a link of 400 kbit/s for up to five retention periods, while the leader refused growing writes.
All committed, also when the leader was killed meanwhile, and IDs expired again afterwards. Without the fix 91 got `EXPIRED`. After 40,000 other writes 81 did, which is the part that is still open. Each case was run once.
The changed test still fails without the fix, and is as strict as before: its story is the same until the last write has been answered.
