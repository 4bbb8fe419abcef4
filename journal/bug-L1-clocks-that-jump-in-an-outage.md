# L1. Holds end early if the voters' clocks jump ahead while they are down

Open, and outside [the fault model](../docs/fault-model.md#outside-the-model).

**How it showed.** Every voter loses power, and starts again at once with a clock that is 6 s ahead. A hold of 5 s is gone. It is the same if only most clocks jump, and no voter that stayed up is heard.
There is a second way in. A leader's clocks stand still, it wakes and writes a hold, and restarts before any other voter has it. If the hold commits later, it ends early by the pause.

**Cause.** After a power cut only wall clocks can say how long it lasted, and [the stopwatch](04-group-time.md#keys-expire-by-a-stopwatch) adds what most of them say.

**Why it cannot be mended.** Take a real outage of 6 s with right clocks. Every disk and every clock then shows just what it shows here, so any rule acts alike in both.
There the hold must be gone, since an outage counts (TestAHoldAgesThroughAPowerCut). Here it must stay. The second way has such a twin too: the leader committed the hold before the pause with one other voter, and was down for that time, and that voter came back with an old copy of its disk.
It has none if every other voter has stayed up, though cut off from the rest. They then know that the hold had not committed, and an election could drop it. That changes the rules of elections, and has not been tried.

So one of two promises must give way. Never counting an outage would end no hold early. But then every hold would outlast every power cut by what was left of it, with every clock right.
That would break a promise in a common fault to keep one in a rare fault. A machine's own time since boot would help where only processes restart, but not in a power cut, and was not built.

The cases in which some evidence is left are mended: [C5](bug-C5-a-voter-that-stayed-up.md), [C6](bug-C6-recovery-ended-holds-early.md) and [C7](bug-C7-a-leader-whose-clocks-stopped.md).

**What to do.** Start a node only once its machine's clock has been set, and confirm a sale with a condition on the hold.

**Tests.** TestNoHoldEndsWhenEveryClockJumpsInAPowerCut and TestNoHoldEndsThatOnlyAPausedLeaderHadWhenItRestarted are expected to fail.

**Checked** by someone who did not write the argument: both tests fail for their stated reasons, and the first argument holds. The second way was wider than it had to be: C7 now covers a hold that any other voter has. Its twin was corrected, and one narrow case is left to try, as said above.
