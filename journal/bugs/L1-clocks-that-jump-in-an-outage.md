# L1. Holds end early if the voters' clocks jump ahead while they are down

Mended where only processes restart, and where the other voters can show that the hold had not committed. The rest is open, and outside [the fault model](../../docs/fault-model.md#outside-the-model).

**How it showed.** Every voter loses power, and starts again at once with a clock that is 6 s ahead. A hold of 5 s is gone. It is the same if only most clocks jump, and no voter whose machine stayed up is heard.
There is a second way in. A leader's clocks stand still, it wakes and writes a hold, and restarts before any other voter has it. If the hold commits later, it ends early by the pause.

**Cause.** After a power cut only wall clocks can say how long it lasted, and [the stopwatch](../04-group-time.md#keys-expire-by-a-stopwatch) adds what most of them say.

**Fix,** for the second way, if a majority of the voters stayed up and lack the hold. They are trusted, so the hold has not committed.
A replica in doubt whose log ends in such writes now stands aside. Another voter wins, the writes are dropped, and their clients' nodes propose them again with a fresh stamp.
If it wins all the same, as when the others hear it and not each other, it adds nothing for the outage, and sends none of them before its first reading.
No rule of voting or winning has changed. [The proof](../../proof/README.md#what-is-left-out) lets any voter run at any time.

**Cost.** If that replica must lead, every hold of the group ends late by the time from its last entry to its restart, though no clock may be wrong. That is [C56](C56-a-leader-with-writes-that-only-it-has.md), which is mended if its machine stays up. The alternative was to have no leader until the links are mended.
That path was taken three times in 2,500 seeds of the simulator, and lost 377 to 785 ms. No seed failed, but a loss of over 2 s would fail the check for late expiry, which is unchanged. No format changes.

**Fix,** if only processes restart. Each record of the log now also has the machine's boot, and the time since boot at which the stopwatch read zero.
A replica that starts on the same boot times its outage by that clock. It is Linux's `CLOCK_BOOTTIME`, which nobody can set, and which counts a suspension.
The boot is a hash of the boot ID and of the offsets of the time namespace. With another boot, or none, the wall clock decides as before. That covers older folders, and folders that have moved.
The wall clock itself is not corrected, so group time and request IDs are as they were, and group time is still a second limit.
That mends the first way if a majority of the machines stay up. Since [C50](C50-a-voter-whose-machine-stayed-up.md), one is enough.

It also tells the second way from its twin below. A pause stops the time since boot, and an outage of the process does not.
So a restarted leader that has measured its outage so, and brings writes that it does not know to be committed, adds no more than that.
A report that came from the wall clock is stored without the boot, until a leader has been heard. Otherwise a clock that was set back in a power cut would pass for a measurement after one more restart.

A note in a file of its own was weighed first. It would have to be rewritten whenever the wall clock is set, and a crash or a copy could then pair it with records from the other side of that step.
In the record, the two clocks are always of one moment. That holds for an old copy too, and for any number of restarts in a row.

**Cost.** About 16 bytes in each record, under a new flag, for which the log has version 6, and one system call in each turn. The effect on speed was not measured.
If most machines are paused so that their time since boot stands still, and their processes restart, holds now end late by that pause, even once the wall clocks are set right. From inside, that is a jump.
A pause of such a leader's machine alone does the same.

**Why the rest cannot be mended.** Take a real power cut of 6 s with right clocks. Every disk and every clock then shows just what it shows here, so any rule acts alike in both.
There the hold must be gone, since an outage counts (TestAHoldAgesThroughAPowerCut). Here it must stay. The second way has such a twin too, if the leader's machine restarts: the leader committed the hold before the pause with one other voter, and was down for that time, and that voter came back with an old copy of its disk.
TestAHoldThatOnlyItsLeaderStillHasAgesThroughAnOutage plays that twin. It has one lost disk and no wrong clock, so the hold must be gone there, and must not be dropped either.
Such a twin exists whenever the voters that stayed up and lack the hold are no majority. The leader and the rest, who are absent or in doubt, may then have committed it.

One more rule was tried: count no outage whenever a restarted winner has writes that no other voter is known to have. No hold then ends early by the second way.
But a leader is often alone with its last writes in a plain power cut. The twin failed, and so did 2 of 400 seeds, for late expiry. Sparing only the holds in those writes was not built: it would fail the twin too.

So one of two promises must give way. Never counting an outage would end no hold early. But then every hold would outlast every power cut by what was left of it, with every clock right.
That would break a promise in a common fault to keep one in a rare fault.

The cases in which some evidence is left are mended: [C5](C5-a-voter-that-stayed-up.md), [C6](C6-recovery-ended-holds-early.md) and [C7](C7-a-leader-whose-clocks-stopped.md).

**What to do.** Start a node only once its machine's clock has been set, and confirm a sale with a condition on the hold.

**Tests.** TestAHoldThatOnlyAPausedLeaderHadIsDroppedIfTheOthersStayedUp and TestAHoldThatOnlyAPausedLeaderHadLastsIfThatLeaderMustLeadAgain fail without the fix.
So do TestNoHoldEndsWhenEveryClockJumpsWhileOnlyProcessesAreDown and TestNoHoldEndsThatOnlyAPausedLeaderHadWhenOnlyItsProcessRestarted. Beside them are stories of old copies, repeated restarts and ordinary outages.
Other stories, and the seeds, have no time since boot, so that they still test the wall clocks' rules. The stories' helper that stops a leader's clocks now stops that one too.
TestNoHoldEndsWhenEveryClockJumpsInAPowerCut and TestNoHoldEndsThatOnlyAPausedLeaderHadWhenItRestarted are expected to fail.

**Checked** by a model that did not write the argument: both tests fail for their stated reasons, and the first argument holds. The second way was wider than it had to be: C7 now covers a hold that any other voter has. Its twin was corrected, and one narrow case was left to try. The fix for that came later.

**Checked** again, by a model that did not write that fix. It changes who runs and what time is added, so it cannot lose a write. But a hold still ended early in five new stories, which are mended:
[C9](C9-a-hold-that-a-learner-had.md), [C10](C10-late-votes-and-a-lone-hold.md), [C11](C11-a-hold-that-came-without-a-reading.md) and [C12](C12-a-pause-before-the-first-reading.md).
The second way is also a little wider than was said. If a minority has the hold, and only the restarted leader among them is heard after a power cut, the hold ends early. It has the same twin.

The time since boot was checked only by its author. Three real processes ran a build whose `time.Now` could be shifted, since the machine's clock was not to be set, and were killed and restarted with shifts of 20 s, 40 s and an hour.
Without the fix a hold of 60 s lost each shift, and was gone after the last. With it the hold stayed within 30 ms of its true time. In a time namespace it did too, and when the offset changed the wall clock decided.
With a time since boot in the simulator, which some power cuts reset, 1,500 seeds passed. No seed failed among 700 of the variant with wrong clocks, or 500 of that with long storms.
No real reboot, suspension or step of a machine's clock was tried.

**Tested** by a model that did not write the fix: on real processes, built to read their clocks through an offset, a leader woke from a pause of 4 s, wrote a hold that nobody else got, and restarted. The hold was written again in the next term and lasted its full time, in 4 of 4 runs.
That was before outages were timed by the time since boot. The case in which that leader must lead again was only read.

**Tested** by a model that did not write the fix: the time since boot was tried on three and five real nodes, in crash loops, after pauses, in shifted time namespaces, with other or empty boot IDs, and on folders that were copied into place. No hold ended early, and after 217 starts none was over 0.22 s late.
In a build whose `time.Now` gained 7 s at every restart, no hold ended early either; without the fix one lost 112 s. Folders and backups of 2cad112 and 480d76c upgraded to version 6, and both builds refused the new folders and changed no file. No real reboot or suspension was tried.
Holds do end late if a follower is paused just before every node restarts, with this fix or without it. That is [C7](C7-a-leader-whose-clocks-stopped.md)'s cost, but it adds up: 4.9 s in 25 such rounds, and 3.7 s in one with an election timeout of 2 s. 2cad112 lost nothing in the latter case.

**Random runs.** The runs of TestSeeds have no time since boot. TestRandomRunsWithBootClocks plays 300 others of the script `spells` with it, in which a machine has restarted at three starts in ten.
Only a minority of their clocks jump, so they show that rules 10 and 11 do no harm. That the rules help when most clocks jump is shown by the stories alone.

**Ended:** Expiry reads no wall clock any more. See [79](../79-witnessed-time.md).
