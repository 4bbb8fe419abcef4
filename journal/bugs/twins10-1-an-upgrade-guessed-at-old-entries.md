# twins10-1. An upgrade guessed at old entries

Also twins10-2.

**Found by** a model that tested the fix of [types-1](types-1-replicas-charged-a-range-differently.md). A rolling upgrade from b01ab46a, at rest, lost 38 of 3,000 seats that all replicas had, or popped members of a set twice.

**The cause.** Each node replayed its ambiguous entries by a guess, though the others still had the true result in memory.

**The fix.** Such a replica gets its state from the others, if they serve. [Journal 419](../419-one-log-gives-one-state.md#entries-of-level-11) has the options. It costs one transfer of each such group.

**What nothing can mend.** If no replica has run on since such an entry, nobody knows what it did: that depended on leaves that existed only in memory.

**Tests.** TestAClusterOfLevel11WhoseReplicasDifferUpgradesWithoutALoss, which no longer replaces the nodes that warn, and TestAnOldSequenceGoesAsFarAsItsLeaderForesaw.
