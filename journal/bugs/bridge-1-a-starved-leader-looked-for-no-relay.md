# bridge-1. A starved leader's side looked for no relay

**Found by** `chaos --faults bridge`, with six nodes on two cores. `prompt` failed in five runs of eight, before and after the day's changes alike. The late verdicts were true, and took 407 to 546 ms.

**Cause.** The leader and one follower were cut off from the other three replicas, which elected a successor. Only the sixth node, which had no replica of the group, reached both sides.
An origin tries relays once nobody has said for a while that the leader has a majority. A starved leader says so for two election timeouts after a cut, so the search began only when the verdicts were due.

**Fixed.** That word no longer puts off the search if a write is overdue, and most of the group's nodes are silent to the origin. Only the choice of a route changes, so the proof does not.

**Left.** A large cluster keeps the old rule, since each relay there costs new connections. Starved nodes can be late there as before ([K32](K32-late-verdicts-on-shared-cores.md)).

**Test.** TestVerdictsCrossABridgeWhileAStarvedLeaderIsStillInOffice.
