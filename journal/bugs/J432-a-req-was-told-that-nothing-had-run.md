# J432. A `REQ` was told that nothing had run, though an attempt had committed

**Found by** the model that wrote [432](../432-one-rule-for-a-refused-copy.md). It was not shown on real processes.

**How it showed.** A resent `REQ` got `ERR` on a connection that had asked for another database or cluster, or through a proxy whose node had missed `finalize`. A `REQ id EXEC` got `CROSSSLOT` for a watch that other work had left.

**Cause.** The rule of 432 covered only `ONCE`.

**Fix.** Those refusals are now `COPYREFUSED`. With `FAILFAST`, the error about the level stays.

**Tests.** TestNoCopyOfACommittedWriteIsToldThatNoneHasRun, which now has `REQ` too, and TestANodesWordOnTheLevelSpeaksOfOneAttemptAtAProxy.
