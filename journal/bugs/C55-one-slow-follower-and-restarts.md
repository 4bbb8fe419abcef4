# C55. One slow follower makes holds late at each restart of all processes

This bug is open. The fix of [C50](C50-a-voter-whose-machine-stayed-up.md) brought it.

**How it showed.** Of five voters, messages to one follower took 150 ms. Each restart of all processes then lost those 150 ms, and after 14 a hold ended 2.2 s late. Before that fix it was 0.1 s late.

**Who found it.** A testing model of that fix, on real processes.

**Cause.** The follower's report rests on no wall clock, so it limits the time that the new leader adds. It is low by the delay. As in [C23](C23-delays-before-elections-add-up.md), a delay looks like a leader whose clocks stood still.

**What was tried.** The testing model let a restarted voter's report set no limit if its slack explains the whole gap. The hold was then 0.1 s late, and the simulator's tests passed.
But by argument, a leader's pause that is no longer than the slack would again not be taken off, and a hold would end early by that much. So it was not taken.
C50's fix stays for the same reason: a hold that ends early is worse.

Later, another model let a new leader go on from no less than its own report, if that rests on no wall clock and follows the leader of its last entry. This bug's test then passed, and so did the other stories of holds and clocks.
But a replica can fetch entries without hearing a reading, and its report then still has their leader's pause. In a new story, a pause of 100 ms ended a hold 99 ms early, with no restart at all. So this was not taken either.
That story is kept, as TestAHoldThatTheNextLeaderFetchedDoesNotEndEarly. The rule might be safe if each replica stored whether it has followed a reading since its last entry was stamped.
That was not built. It would change the log's format and every election, and would not help when the slow follower is the one elected.

**Test.** TestOneSlowFollowerBeforeRestartsDelaysNoExpiry is expected to fail.

**Ended:** The longest report counts, so a slow follower lowers nothing. See [79](../79-witnessed-time.md).
