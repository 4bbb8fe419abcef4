# A61. A slow clock can hide that a node's news of group time is old

Open.

**How it showed.** A replica starts with a clock that is slow by more than the retention period, reads a heartbeat that is as old, and is cut off.
It says `not-applied` to a `FAILFAST` write whose ID has committed and expired. That attempt is not executed, and the caller has vouched wrongly, as in [E3](bug-E3-a-caller-that-vouches-wrongly.md). But an expired ID should never get that answer.
By argument, the false `IDAHEAD` and `UNKNOWN` of A60 can come back in the same way; since [A62](bug-A62-traces-filled-the-memory.md), the first needs less of an error, if the ID is nearly a minute ahead.

So does a node whose machine was paused for that long with both its clocks stopped, and which is cut off when it wakes.

**Who found it.** The developer who mended [A60](bug-A60-old-news-of-group-time.md), in the simulator. Before that fix, it needed no wrong clock.

**Cause.** Until the leader has echoed a node's clock, the node takes that clock to be no slower than its news shows. Here the two agree.
The paused machine sees exactly what a node sees that has just been cut off, and today that one refuses. So no rule can mend that case and keep the refusals of a node that is cut off. The brief does not ask for those: it lets that node say `unknown`.

**Left to try.** A mend has not been shown to be impossible, and none has been built. The floor cannot move without a majority.
So a node could refuse only once a majority has answered a probe that it sent after the write came, and their answers bound the floor below the ID. That would rest on no old news, and should mend both cases.
It would cost a round trip for each refusal, and a node without a majority would say `unknown` where the documents now promise a refusal. The answers would have to cover a floor that is in a log but not yet applied, and replicas that have lost their disks.

For the first case alone, a node could refuse nothing until a leader has echoed its clock. Then a node that first hears of a group during an election would refuse nothing either, which widens [A51](bug-A51-no-refusal-without-a-known-floor.md) to ordinary failovers.
A follower's echo would do for most of those, but a follower's time can be old too.

**Tests.** TestOldNewsThatNobodyAskedForMakesNoNotAppliedWrongAtANodeWithASlowClock and TestAMachineWhoseClocksBothStoodStillSaysNoNotAppliedOfAnExpiredID are expected to fail.

**Tested** by someone who did not write the fix: the argument was only read. This entry first claimed that a mend must give up every refusal without a leader. That was too much, and the probe of a majority is that tester's idea.
