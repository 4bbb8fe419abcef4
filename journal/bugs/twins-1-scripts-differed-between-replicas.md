# twins-1. Scripts' limits and draws differed between replicas

Also twins-2 and twins-3.

**Found by** a model that looked for inputs of an entry which are not replicated. A restart undid a script that paged through a set, or changed what `math.random` had drawn. With no fault, ticket numbers were given twice.

**The cause.** That of [types-1](types-1-replicas-charged-a-range-differently.md). The charge is part of a script's steps, and the steps so far were part of the next script's seed.

**The fix.** The new charge, and a seed that has the script's number in its transaction. So a later difference in steps cannot become one in data. Until `finalize`, a leader logs such a write decided, or refuses it.

**What cannot be mended.** A draw that b01ab46a logged whole may come out otherwise in a replay. The node names the group.

**Tests.** TestOneLogGivesOneState, TestUntilFinalizeALeaderRefusesOnlyWhatWouldBeAmbiguous, TestAnOldScriptSucceedsIfItHasAtAnyReplica, TestAWrongForecastCostsARetry.
