# N12. A leader whose lanes were stuck could not be deposed

**How it showed.** A testing model found it, on real processes. One node of five lost every packet of over 1,400 bytes that it sent. It was deposed, and then handed a group again and again.
Each time, writes at the healthy nodes waited for 12 s. No answer was wrong.

**Cause.** As a follower it sent nothing large, and so seemed to recover at once. Its neighbours took that to mean that load had slowed it, and began the hold-off in which slowness deposes nobody ([71](../71-busy-is-not-sick.md)).
Only a long round trip on the control lane was exempt.

**Fix.** It rests on [N11](N11-writes-silent-behind-a-stuck-lane.md)'s test of a *stuck* lane, which no lane meets that moves at all.

- A slow node with a stuck lane is demoted in a hold-off too, and before one that is only slow. Its recovery begins no hold-off.
- A stuck lane is pinged at once, and its ping is waited for less long. Under a light load the link seemed idle, and had a ping only every few seconds.

A majority must still agree, and until [N16](N16-two-stuck-nodes-at-once.md) the lane had to stand out from the others.

**Cost.** A leader that answers pings, and reads no data from most of its followers for 300 ms, can now be deposed in a hold-off. No format changed.

The node is still handed a group whenever its probation ends, about every 9 s, since nothing but leading shows whether it is well. Each time costs that group a failover.
A longer probation was considered and not built: the balancer waits for a node that is on probation, and a fault that has ended would be punished for minutes.

**Tests.** TestALeaderWhoseLanesAreStuckIsDeposedEachTime, TestOnlyALaneThatIsStuckDemotesInAHoldOff, TestALaneThatWasStuckBeginsNoHoldOff and TestANodeThatIsStuckIsDemotedBeforeOneThatIsOnlySlow fail without the fix.
The second also holds that a narrow lane demotes nobody in a hold-off. In the testing model's case, no write of 75 s now waits for over 0.35 s. The testing model's run of mixed faults was not repeated.

**Tested** by a model that did not write the fix: on real processes, none of 55,000 writes in the first case waited for over 1 s. In the run of 17 mixed faults, no write at a healthy node was seen to wait for over 1.7 s; 14 reads there were refused while two nodes were faulty.
If two nodes of five lose the large packets that they send, they can succeed each other as a group's leader. Writes then waited for over 1 s in five runs of six, and for up to 5.1 s; before the fix, for up to 29 s. [N15](N15-two-stuck-nodes-succeeded-each-other.md) mends that.
Lossy, narrow and paused clusters had about as many elections as before (see [N11](N11-writes-silent-behind-a-stuck-lane.md)). A flooded leader in a hold-off was not tried.
