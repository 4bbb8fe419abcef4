# ci-1. Two tests took a stall of the machine for a busy leader

**Found by** CI, where TestALeaderIsNotDeposedForMakingManyLargeReplies and TestRunawayScriptsCauseNoElection each failed by chance. A model that stopped single cores for 150 ms made both fail at once.

**Cause.** The tests were wrong. A leader that stands still is rightly replaced, and they did not check that nothing stood still.

**Fix.** [Each core has a witness](../422-a-witness-for-each-core.md), and three new tests count the work between two chances to answer a ping. The product is unchanged.

**Cost.** On a machine that stalls, the floods run for longer: about a minute each, if every core stands still for a fifth of the time.

**Tests.** TestANodeHasTimeForItsPingsBetweenRunawayScripts, TestAFloodOfLargeRepliesIsServedInShortTurnsAndWarnsThePeers, TestTheOnlyCoreRestsEveryFewTurns.
