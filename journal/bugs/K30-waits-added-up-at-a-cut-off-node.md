# K30: at a cut-off node, each command waited 400 ms in turn

**Found by** the simulator, with seed 361. Its check was then changed to accept that ([journal 180](../180-fresh-seeds.md)).

**How it showed.** Reads and writes that alternate on one slot go one after another, if no sequence can take them. At a cut-off node, each such write waited 400 ms for its `unknown`.

**The cause.** A write must wait that long, in case the cut healed just before it came. The origin counted from when the write's turn came.

**The fix.** It counts from when the node read the command (`Request.Queued`). That serves the same purpose: the node is still cut off 400 ms after the write came. Nothing else was tried.

**The cost.** Some writes are now `unknown` that a cut's end would have saved. Input that the node has not read yet, behind 64 such commands, still has 400 ms for each read.

**Tests.** TestACutOffNodeAnswersCommandsThatGoInTurnTogether. The check `prompt-unknown` times a command from its arrival again, and so now does the check that `unknown` is not too early.
