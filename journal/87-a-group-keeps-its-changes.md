# 87. A group keeps its last 64 changes of members

## The problem

If the placement group was down for longer than the retention period, a group forgot the ID of a change that the controller had open.
The controller then deduced the outcome from the members. They do not say which request made them, so after an operator's change it said `expired`,
or gave the operator's position ([M100](bugs/M100-an-expired-change-beside-an-operators.md)).

## The rule

The state keeps the ID, hash and position of the last 64 committed changes, at most 2.6 KB, and a date from which that list is complete.
An ID in the list has committed. One that is absent, below the floor and not before that date is `not-applied`, with the reason `expired`.
Any replica's word is true, however far behind it is, since it speaks by its own floor. `deduce`, `leads` and the ledger's copies of the members are gone.

## The options

None was measured, since none is on the path of a write.

| Where the list is consulted | Result |
|---|---|
| In `kv.State.Lookup` | It would decide what an entry yields, so replicas with old snapshots would have to begin the list at one entry. And `Lookup` does not know that an absent ID was meant for a change. |
| In the leader's answers to origins | Every question would have to say whether it is about a change. It could not give the ID of [the removal that ends a swap](86-a-move-is-a-swap.md). |
| In every report to the controller | Up to 64 changes for each replica, in every round. |
| **In a call to one replica, when a change comes back `expired` or a swap has committed** | Chosen. It serves `VERDICT change` too. |

The first guess was that an entry must switch the list on. It need not: nothing that is applied reads the list, so replicas cannot diverge by it.
One that loads an old snapshot vouches only for IDs dated more than 61 s after that snapshot's time, since an earlier change may have been dated a minute ahead. A restore does the same.

**What stays.** An ID is still `expired` if the retention period has passed and 64 later changes have committed, or if it is from before that date.

## Tests that changed

| Test | Now |
|---|---|
| TestAnExpiredChangeGetsOnlyAnOutcomeThatTheMembersProve | TestAnExpiredChangeGetsOnlyAnOutcomeThatTheHistoryProves, with the same seven cases and three more, through a snapshot. "Another change behind" is now `committed`, not `expired`. |
| TestAnExpiredChangeHasItsTrueOutcomeThoughAnOperatorHasMadeAnother | No longer marked. It asks the list instead of `deduce`. TestAChangeKeepsItsOutcomeBeyondTheRetentionPeriod shows the same on real processes. |

## The independent check

By a model that did not write the design. In [42 moves under faults](86-a-move-is-a-swap.md#the-independent-check), every change had a definite outcome, the removals that end swaps too, and the committed ones account exactly for the members.
The three tests on real processes in which a change outlasts the retention period pass. No new way to outlast it was tried.
