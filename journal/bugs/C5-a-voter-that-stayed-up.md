# C5. Holds ended early, although a voter had stayed up and knew better

**How it showed.** Two of three voters restarted at once, with clocks that had jumped ahead. The third stayed up. Every hold that was shorter
than the jump ended at the election. The fault model excused this as looking just like a real outage.

**Cause.** A new leader added to [the stopwatch](../04-group-time.md#keys-expire-by-a-stopwatch) what a majority of the voters reported.
Two of the reports rested on wall clocks, and the third on a monotonic clock alone. All three had the same weight.

**Fix.** A voter that has rejoined has heard a leader since it started, so no wall clock is in its report. The leader adds no more than any such report allows.
If that report may have been delayed by over three election timeouts, the possible delay is allowed for. A smaller one is not, since a late end does less harm than an early one.

**Cost.** After an outage, holds may end later by the delay of the slowest such report. If that voter's machine was suspended, they end late by the suspension,
as item 6 of the fault model allows. No format changes. Speed was not measured.

**Tests.** TestAVoterThatStayedUpOverrulesTwoWhoseClocksJumped and TestAVoterThatStayedUpOverrulesFourWhoseClocksJumped.

**Checked** by a model that did not write the fix: both tests fail without it. No early end was found in random runs with pauses, cuts, restarts and a clock that is set right, once C7 was amended. Real clocks were not set wrong.
