# up11-4. `finalize` skipped its comparison if a node was briefly silent

**Found by** a model that tested the fix of [twins10-3](twins10-3-finalize-did-not-compare.md). With a node paused for 1.5 s, replicas that differed passed, and both right ones stopped.

**The cause.** At an obstacle the command left the refusal to the cluster, which looked again and found none.

**The fix.** It refuses by itself.

**Test.** TestAnObstacleDoesNotLetFinalizeSkipItsComparison.
