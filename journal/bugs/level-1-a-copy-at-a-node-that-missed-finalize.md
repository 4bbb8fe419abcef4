# level-1. A node that had missed `finalize` called a write with `ONCE` not run

**Found by** the audit's `twin-once`, in the plan `upgrade`. It was never released.

**How it showed.** One copy of a `BLMOVE` got `ERR 'blmove' needs level 11`, and the next, just after `finalize`, was run. That order does little harm. The other order follows from the same code, and a test showed it:
a node runs the write, its reply is lost, and the library resends it to a node that has not yet got the new level. `ERR` says that the write was not run, so the caller may do it again under a new ID.
A node stays behind in this way if it is cut off or frozen in the last step of `finalize`.

**Cause.** Under `ONCE`, an error may stand only if every copy would get it. The check of the level was taken for such an error, but it depends on the node's own map.

**Fixed.** Under `ONCE`, that refusal is `COPYREFUSED`, with the same explanation: at a node, for `EXEC`, for a long script, and through a proxy.
Cancelling the ID, as for `NOSCRIPT`, would have kept the code `ERR`. But a proxy would have needed a further step for that, and such a node is likely to be cut off.
TestANodeThatLacksTheNewLevelRefusesOnlyItsOwnCopy fails without the fix.
