# K55. A leader that runs long scripts passed for starved

**Found by** a model that listed the tests which fail by chance.

**How it showed.** The case of TestRunawayScriptsCauseNoElection with one group lost a leader at times. It did so once on a machine that ran little else, and in one of six runs on eight cores.
With seven copies at once on 32 cores, all seven failed, and so did all seven of 2f2402b1.
Each suspicion that we read came from the processor time that the leader said it was denied: 34 to 66%, against a limit of 25%.

**Cause.** We guessed that the leader's threads waited for each other. A log of every measure refuted that, at least on eight cores: in a run alone, they waited for 6% of the time that they ran.
The failures that we traced came in spells when the virtual machine's host stole time from all three nodes alike. There were two mistakes:

1. A node reports what it was denied as a share of what it ran, *or of one core if it ran less*. So below one core the figure follows the load, which [the design](../100-slow-nodes.md) meant it not to do.
   In one spell, the leader ran on 0.55 cores and reported 47%. Its followers ran on 0.1, were denied as much for each second of that, and so had about 10%.
   They deposed it, and nine seconds later its successor was deposed too.
2. A node measures after 60 ms of work. The followers' figures were therefore up to a second old, and the leader's a fifth of that. When a spell began, only the leader knew.

**Fix.** A node holds a neighbour's figure against its own *without* that floor, which is what it would report if it had the load. Before that comparison makes a neighbour slow, it measures afresh, unless it has done so in the last 100 ms.
It also starts its meter at once. The pings and the limits are unchanged.

**Cost.** A starved node can be found about 100 ms later. A node that would be denied 38% under load now blames no neighbour for waiting, even if it is nearly idle. It still blames one that stops.
The first version overrated that figure ([probe-1](probe-1-idle-followers-excused-a-starved-leader.md)). The runs below are of that version.

**Not chosen** (argued). To count no wait while a core is idle would leave stolen time as it was. To measure every 100 ms would cost hundreds of idle nodes on one machine several cores.

**Tests.** TestABusyLeaderIsNotBlamedForAHostThatKeepsItsIdleFollowersWaitingToo fails without either half of the fix. TestIdleFollowersDemoteALeaderThatAloneIsKeptWaiting fails if the fresh measure is not asked for.

TestRunawayScriptsCauseNoElection is unchanged. Its case with one group ran on eight cores of a busy machine, old and new at the same time, with two or three copies of each:

| Runs that failed | 061ea21d | Fixed |
|---|--:|--:|
| As the machine was | 7 of 10 | 0 of 10 |
| With a busy loop on every core for 1.5 s in each 5 | 6 of 6 | 0 of 6 |

A node with a noisy neighbour of its own still loses its groups. In one run each of `bench faults half-cpu --cores-each 1 --rate 80000`, three peers suspected it 1.1 to 1.5 s into each of three faults before, and 1.1 to 1.3 s after.

With both fixes, TestALeaderIsNotDeposedForMakingManyLargeReplies passed 12 of 12 runs on eight shared cores. In turn with those, 061ea21d failed 12 of 12.
It still failed two of four earlier runs on those cores, for another reason: the leader was silent for about 25 ms. Why was not traced.
Such a silence also failed the runaway scripts' case with 64 groups in 2 of 14 runs, two at a time on those cores. One at a time, it passed 4 of 4.

A model that tested the second fix (7b73a02b) could not confirm it, as its cores were too busy.
