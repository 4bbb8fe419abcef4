# M52. A lossy recovery did not say that a pause keeps its groups at one replica

**How it showed.** Placement was paused, as the manual has it for a rolling restart, when two of three nodes were lost. After `recover --accept-data-loss` and two empty nodes, the groups kept one voter.
The manual said that they grow back by themselves, and the command said nothing of the pause. Only `status` did.

**Who found it.** A model that did not write the change, in a review of the fixes, on real processes. Another review had suspected it.

**Cause.** Growing back is a move, and a pause stops all moves.

**Fix.** The plan and the result of `recover` say so, and the manual does. The pause itself stands: it is an operator's order, and the controller cannot tell a recovered group from one that was cut by hand.

A testing model found the same on real processes, and a model that did not write the fix considered growing such groups in spite of a pause.
That would undo an operator's `change`, for which a pause is the only protection. Nothing marks a group as recovered once it has its first learner, so a narrower rule needs a new durable record.

**Cost.** The reply to `recover` has one more field.

**Test.** TestALossyRecoverySaysThatAPauseKeepsItsGroupsAtOneReplica fails without the fix. In the first case the groups grew back within 4 s of `pause --undo`.

**Tested** by a model that did not write the fix: on three real nodes, `recover` named the pause, and the groups grew back after `pause --undo`. It ran once.
