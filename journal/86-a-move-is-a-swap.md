# 86. A move swaps one voter for another, under joint consensus

## The problem

A replica moved by `add-learner`, `promote`, `remove`. Between the last two its group had one voter more, and one zone could hold 2 of 4 votes, or 3 of 6.
When that zone failed just then, 3 to 9 of 64 groups stopped ([M111](bugs/M111-a-zone-has-half-during-a-move.md)). A pause of placement could make that state last for any time.

## The options

| Option | Result |
|---|---|
| Another order of single changes | For five replicas, 2,2,1 → 2,2,2 → 3,2,2 → 2,2,2 → 2,2,1 never gives a zone half. M111's entry was wrong to deny that. It needs a spare node in the third zone, and one more copy of the data. For three replicas in three zones there is no order: of four voters one zone has two, and of two each has half. |
| That order, and refusing the other moves | The commonest cluster could then never drain a node. Not built. |
| Joint consensus for any two sets of voters | Every count of voters would become two counts, with doubts in each. Not built. |
| **Joint consensus for one voter against one** | Chosen. |

Let S be the voters that stay. A joint quorum has a majority of S + old and one of S + new. Both sets have the same size, so that is a majority
of S and **one shared vote, which counts only if both give it**. `cluster.Votes` yields one value for each vote, the lower of two for the shared one.
`Count`, `Size`, `Majority`, `rejoin.Tally` and group time are built on it, and `Count.Enough` did not change. Every move of every size goes this way. There is no detour.

A joint group has a quorum exactly when the old and the new group both have one. So placement need only choose pairs: a zone that already has all
the voters that it is intended to have gives up one of its own. No zone then ever has more than it had or is to have. That replaced `zonesAtHalf`.

## The proof

It was expected to be the risk, and was done first. It took one table (`is_joint`), three lines in the definition of a quorum, and a weaker assumption on changes.
No invariant, lemma or instance changed. All 59 obligations of `rejoin` held at the first run, with 8 replicas, in 128 s on four cores.
The proof only ever used that the quorums of neighbouring configurations meet. A new example loses a write if the new voters alone may commit.
`tombstones` needed no change: a swap adds and removes no replica, and its end is a removal.

The model has two majorities, and the code one shared vote. TestASharedVoteMakesTheQuorumsOfJointConsensus compares them for every doubt at every voter, up to six voters.

## Who ends the swap

| Option | Why not |
|---|---|
| Raft's automatic leave | The entry has no ID, so no outcome could be reported. |
| The controller | The group stays joint while placement is down or paused. A joint group tolerates as many failures as any, but has one more node that can fail. |
| The leader, under an ID derived from the swap's, which the controller can ask about | That ID can expire in an outage, or be cancelled. The group could then never leave. |
| **The leader, under a fresh ID** | Chosen. It tries again until one commits. |

No other change is valid in a joint group. So the removal is the next entry in [the group's list of changes](87-a-group-keeps-its-changes.md), where the controller reads its ID and position.
It files the promotion and the removal together, so users see the same three lines as before.

**A swap only goes forward.** If the new voter dies in the one round trip for which the group is joint, the old one is removed all the same. Before, it stayed.
That costs no availability, since four voters with one dead tolerated no further failure either. But mending it takes a new copy, where it took a removal.
Going back was not built: the library can only leave towards the new voters, and would commit by their majority on the way.

**The old voter may lead,** since it may have the longest log when a leader dies. It then removes itself, and the others elect. Placement hands over first if an intended voter can lead.
A group of one has none. In the simulator its new voter leads within half an election timeout.

## What the review of every count found

- Group time took one clock for each voter. Two fast clocks in one zone would have been a majority of three.
- `election.complete` counted the missing voters, and one missing half of a shared vote counts as none. `patience` would have given two voters the same turn.
- `can-stop`, the remedy and the words for an outage, and the metric of spare voters compared heads with a majority.
- Read confirmation and the gate's holders already used `Count`. Acknowledgements in doubt are held back for each replica before Raft counts, so they needed nothing.

## What failed

- A sole voter could never leave: "the last voter may not be removed" counted one vote. The seeds found it at once (59, 78, 128, 160, 163), with a leader that proposed for ever.
- The random test of placement found zones with a majority. The intention had changed while a group was joint, and the swap ended as the earlier order had meant.

## Tests that changed

| Test | Now |
|---|---|
| TestAGroupOutlivesAZoneAtEachStepOfAMove | No longer marked. It counts Raft's two majorities instead of heads, for drain, move, rebalance and replacement, with 3, 5 and 7 replicas. |
| TestARebalanceGivesNoZoneAMajority | Its helper counts those majorities too. |
| TestMovesBetweenAnyZonesAreSafeAndFinishWithoutTheLeavers | The same seeds and helper. It judges the end of a swap by the intention under which the swap committed. It also demands that no step makes the group need a zone. |
| TestVoterStaysIfItsReplacementDies | The replacement dies as a learner, the last moment at which placement decides. A death after the promotion is in TestASwapEndsUnaskedThoughOneOfItsVotersDies: the group goes on committing, but the old voter no longer stays. |

## The independent check

By a model that did not write the design, on real processes in three zones. Three replicas moved within a zone, and five between two zones. Four groups moved at once, under a recorded sale.
Each fault struck as soon as some group had a learner, was in its swap, or had just ended it. Slow disks made those steps last.

| Fault | Moves | Result |
|---|---|---|
| Each of the three zones cut off, with its processes running | 18 | Every group took a write and served it during the cut. |
| All nodes killed | 6 | The move went on. |
| The disk of the old voter, the new one or a third wiped | 18 | Every group served, and the node mended itself. |

All 42 moves finished, and the changes that they printed led exactly from the old members to the new. All six sales passed `verdict check`.
The audit's plans `moves`, `reported-moves` and `jumble-changes` had 469,000 calls, none wrong or late.
`cold-move` passed at its usual rate. A first run at a sixth of that broke `no-shedding`. The load finds a connection closed only when it next uses it, and at that rate this was later than the second that the check allows after a kill.
d6876b1 was also killed with a learner, with four voters and with six. This release opened those folders whole and finished the moves, and restored a backup from the middle of one.

| Test | Now |
|---|---|
| TestEveryGroupServesThoughAZoneIsLostInTheMiddleOfAMove, TestSwapsEndThoughPlacementIsPaused | On overloaded cores the first failed before its fault: `status` took so long that all eight swaps ended between two calls. Both now wait for a swap in the nodes' maps. Their faults and checks are unchanged. |

## The planted bugs

Random seeds hardly reach a swap's short joint state: the first of its four planted bugs needed 4,520 seeds for five catches, and the second had too few after five minutes. Three are now held against the stories, which catch them at once.
No story catches the fourth, a Raft that restarts without the old voters, because the gate counts the shared vote too. It is no longer planted. TestRaftIsToldOfBothSetsOfVotersInASwap checks that function directly.

## A test whose disks never recovered

TestAMoveOutlivesEachFaultAtEachStep failed on a busy machine: learners were not promoted for two minutes. The test means to slow each sync by 60 ms until the fault, and then to stop. But delays add up, and adding zero ends none.
By the seventh fault a sync took 420 ms more, and a large batch now takes two. That is over the test's election timeout of 500 ms, so the leader rightly found that the learner did not keep up. The test now ends each delay, as its comment said.
