# N14. A detour kept to bad relays, though the direct lane had healed

**How it showed.** A model that did not write the change found it on real processes, while trying to break [N11](N11-writes-silent-behind-a-stuck-lane.md)'s fix, which caused it.
A follower's link to the leader dropped large packets for 0.7 s, and healed. A second later, two other followers' links did the same.
A write at the first follower was silent for up to 3.9 s. Before N11's fix it was answered at once. No answer was wrong.

**Cause.** A detour lasted 25 election timeouts, whatever came of it. The origin went back and forth between the two bad relays, and tried the direct way only if no relay was on offer.

**Fix.** A forward that is overdue ends the detour, if the lane has not been stuck for four election timeouts. If it sticks again, a new detour begins.
Those four leave time to give up a bad relay while the direct lane is still bad.

**Cost.** If the lane is still bad and the leader is slow to answer, the direct way is tried more often than every 25 timeouts. Each try holds writes up for about 0.4 s. That was not measured. No format changed.
A write still waits for half a timeout at a bad relay, and for up to six if the direct lane has only just healed. Reads alone do not end a detour.

**Test.** TestADetourEndsIfItsRelaysFailAndTheLaneHasHealed fails without the fix.

In the first case, no call now waits for over 0.3 s, in six rounds with five nodes and two with three. In N11's case, the write still commits within 0.4 s.

**Tested** by a model that did not write the fix: on real processes, no call in three rounds of the first case waited for over 0.3 s. In runs of 190 mixed faults, most of them stuck lanes, with this fix and N15's, no write was lost and no answer was wrong.
With a lane that stayed stuck, writes waited about as long as before when the leader was flooded or all nodes were paused again and again. The cost showed when the leader's links were overloaded.
Where a write took 0.4 s anyway, the worst took 0.83 s, against 0.46 s before. Where it took 0.85 s, 14% of the writes at that follower took over 1 s, against 1% before, and the worst 1.4 s. The new test was only read.
