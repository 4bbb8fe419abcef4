# N20. Routes flapped, though the leader answered every probe

**How it showed.** Under load, origins took a relay and gave it up again within milliseconds. Each change of route sends all undecided writes again, which adds to the load.
On a detour, an origin could leave a relay that worked for one that did not. No answer was wrong.

**Who found it.** Testing models saw it on real processes. A model that did not write the change traced it, in a review of the fixes.

**Cause.** An origin takes a relay if the leader has ignored it for a quarter of a timeout. It counted that from the leader's last reply.
But it probes only while a request is overdue. After a gap between probes, any follower that replied before the leader was taken as a relay. A relay's silence was counted in the same way.

**Fix.** The time counts from the first probe that has had no answer.

**Cost.** A broken link is gone round up to one tick later, or a quarter of a timeout later if there was such a gap. No format changed.
A relay can still be taken needlessly just after an election, or if the leader's replies are really that late.

**Test.** TestNoRelayIsTakenWhileTheLeaderAnswersEveryProbe fails without the fix.

On real processes, five nodes could each send 2 Mbit/s, and were offered more. In six runs of 20 s they answered 546 to 912 writes, and the slowest took 2 s.
Before, they answered 296 to 475, and the slowest took 7.3 s. That build also had the fixes of N13, N16 and N21; N13's alone made no such difference.

**Tested** by a model that did not write the fix: five real processes that could each send 2 Mbit/s answered 950 writes of 2 kB in 20 s, against 728 at 9c0f860, and 360 of 3 kB against 247. Those are means of 15 and 16 runs.
A build with this fix and N21's, but not N13's or N16's, did as well with 2 kB. With 20% loss on all links it served no fewer writes than before; 3 of them got `unknown` in 24 runs, against none. Changes of route were not counted.
