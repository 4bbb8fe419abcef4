# C22. A follower's short pause before a restart made holds late

The fix of [C7](C7-a-leader-whose-clocks-stopped.md) brought this.

**How it showed.** Followers were stopped for 1.85 election timeouts while writes were made. Soon after they went on, every node was killed and started again. All clocks were right.
Holds then ended late by up to that pause, and the losses added up: 2 s after 10 to 14 rounds at the default timeout, and 3.7 s in one round at a timeout of 2 s.

**Who found it.** A testing model, on real processes.

**Cause.** An append that has waited in a socket has a low reading, just like one from a leader whose clocks stood still. The follower lowered its report, and saved that with the entries.
If no timely reading was saved before the restart, the next leader believed the low report.

**Fix.** A follower knows when it has itself been paused. It then follows no reading that is over 50 ms behind, unless the echo shows that the message is fresh. It keeps such appends aside, as if they were still on the way.
The first timely reading overtakes them, and they are then taken at no cost. After an election timeout it treats readings as before, and takes what it still keeps. It drops that only if it has given up on the leader meanwhile.
No entry is taken that C7's rule would refuse: to that rule, the appends were only delayed or lost.

Dropping them at once would make a starved follower ask for its backlog again. Writing a record when the report comes back would not help if the leader has gone meanwhile. Neither was built.

**Cost.** A follower that wakes can acknowledge its backlog up to one heartbeat later, or up to an election timeout later if its link has just become slow too. Speed was not measured, nor were verdicts in a surge. No format changes.

**What is left** is [C23](C23-delays-before-elections-add-up.md): delays that the follower cannot put down to its own pause.

**Tests.** TestPausesOfFollowersBeforePowerCutsDelayNoExpiry fails without the fix. TestAFollowerThatWasPausedWithItsLeaderEndsNoHoldEarly guards the other side.
The testing model's script was run again on real processes, once for each figure:

| Timeout | Paused | Rounds | Late before | Late after |
|---|---|---|---|---|
| 200 ms | 1 of 3 | 14 | 2.12 s | 0.16 s |
| 2 s | 2 of 3 | 3 | 0.00 s | 0.01 s |
| 2 s | 2 of 3 | 8 | 7.31 s | 0.09 s |
| 2 s | 2 of 5 | 6 | 7.78 s | 0.06 s |

The simulator passed 1,500 fresh seeds. A pause of a leader's clocks was not played again on real processes.

**A first version dropped the appends** if no timely reading came. Writes that a successor could have committed then got `not-applied`. That was true, but it failed TestPendingHoldsAtFollowersGetVerdicts in 2 of 4 runs.
With the appends taken, that test passed 10 of 10, and TestAppendsThatWaitedForPausedFollowersCommitThoughTheLeaderIsGone shows the case. So a pause still counts against holds if the leader then stays silent for a whole timeout.
The table and the seeds above are of the first version. With the second, on busy cores, rows one, three and four gave 0.47 s, 0.04 s and 0.05 s. Two of the 14 rounds lost 0.18 s each, and why was not found.

**Tested** by a model that did not write the fix: on real processes, the first cases left holds 0.01 s late after 4 rounds at a timeout of 2 s, and 0.47 s after 25 at the default. With three and five nodes under load that were paused, emptied and restarted, none of 92,000 reads found a hold early, or over 0.1 s late. A follower that is paused together with its leader's clocks was only read.
What is left as C23 is real: if the other nodes are killed just before the follower goes on, holds were 3.4 s late after 9 rounds at a timeout of 1 s, and up to 1.3 s after 26 at the default.

**Later:** appends are no longer postponed. A pause of all followers is lost if their leader dies in it. See [79](../79-witnessed-time.md).
