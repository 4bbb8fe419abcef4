# margin-2. A shortage that lasts leaves a backlog at some nodes

**Expected to fail:** TestAShortageThatLastsLeavesNoBacklogAtAnyNode.

**Found by** the model that mended margin-1, in the model of the fleet. It was not tried on real processes, and came with [540](../540-a-shortage-is-waited-out.md).

**How it shows.** After 13 s of a shortage, 200 clients with the default timeout refuse calls, as they should. But others still take several seconds.

**The cause.** A backlog is cleared only at a node that is judged overloaded. At the others it is served, late.

**Tried.** Nothing yet.
