# C50. A hold ended early though one voter had measured the outage

**How it showed.** One of three voters was down. The leader and its follower were paused for 4 s, and then committed a hold. The leader's machine restarted, and its clock was set right.
The follower restarted only its process. The hold ended 4 s early. The first two cases of [C43](C43-a-pause-that-no-follower-can-tell-of.md) did the same with such a follower.
So did a jump of every clock in a power cut that spared one machine, which was part of [L1](L1-clocks-that-jump-in-an-outage.md).

**Who found it.** A testing model, in the simulator, while checking C43's argument that no fix is possible. The testing model also proposed the fix.

**Cause.** That follower's report rested on its time since boot, and was right. But the new leader could not tell it from one by a wall clock, so two others outvoted it.

**Fix.** A report says whether it rests on a wall clock. One that does not limits what the new leader adds, as that of a voter that stayed up does.
A wall clock that is set back changes no such report, so C43's twin still passes.

**Cost.** One more byte in each standing and in each of Raft's messages, within version 13 of the peer protocol. Nothing on disk changes, and no vote or acknowledgement depends on it.
One machine whose time since boot stood still can now hide the others' outage, up to the length of its pause, if its process restarts with theirs. In the simulator a pause of 4 s made a hold 4 s late, which was on time before.
Item 6 of [the fault model](../../docs/fault-model.md#inside-the-model) allows that, and a voter that stayed up could already do it.
Likewise one such report that is low by a delay is no longer outvoted, which is of [C23](C23-delays-before-elections-add-up.md)'s kind.
In 1,500 random runs with right clocks that hardly showed: a run lost 48.2 ms on average against 48.1, and at most 899 ms against 897.

**Tests.** TestAHoldLastsIfTheMachineOfItsOnlyFollowerStaysUp, in each of its three cases, and TestNoHoldEndsWhenEveryClockJumpsIfOneMachineStaysUp fail without the fix.
TestAHoldAgesThoughTheClockOfTheMachineThatStaysUpIsSetBack passes with it and without it. The codec's sample of a standing has the new flag.

**Checked** by a model that did not propose the fix. 19,000 random runs of the simulator paused leaders, followers and machines whose process was down, set clocks, moved replicas and lost messages by kind. That script is not kept.
Without the fix 11 gained over 30 ms. With it 8 of the same did, and no other. In each of those, most machines had restarted with clocks that jumped ahead, which is L1.
One more run stopped, with the fix and without it, at the check that only a trusted replica gives up its trust. That replica had been admitted in the same turn, and the check looked only between turns.
That was a false alarm of `lost_replica_is_in_doubt`. Its condition is unchanged, but in such a turn the checks now also see the replica as it was just before the request for its vote. So that admission is checked like any other.
TestAVoterMayGiveUpItsTrustInTheTurnThatAdmitsIt raised the alarm before this change. The planted bug in which a replica in doubt vouches for itself is still caught by that check.
2,000 more seeds of TestRandomRunsWithBootClocks passed. On three real processes with right clocks, in 156 starts, no hold ended early and none was over 0.26 s late.
No real pause of a machine's clocks, and no real reboot, was tried.

**Tested** by a model that did not write the fix: on real processes with right clocks, in 281 starts with kills, freezes, lost disks and changed boot IDs, no hold ended early and none was over 0.2 s late. The first case needs clocks that stop, and was not run on real processes.
But the cost of C23's kind does show. Messages to one follower of five took 150 ms, and every process was restarted. With this commit, each such restart lost those 150 ms, and after 14 a hold was 2.2 s late. Without it, or without the slow link, the hold was 0.1 s late.
That is [C55](C55-one-slow-follower-and-restarts.md).

**Checked** too, by a model that did not write that change to the simulator: it is as strict. It adds a look at a state in which the replica really was trusted, and every check applies to that state.
With the condition on trust taken out of the replica, the check still fails, in the new story and in TestColdStarts. Without the added look, the new story raises the false alarm.
