# suspect-19. A node that had missed `finalize` said that a committed write had not run

**Found by** a model that tried suspected losses on real processes.

**How it showed.** Copies of committed `ONCE` writes got `ERR` or `EXECABORT`, 9 times of 9.

**Cause.** The node judged the level by its own map.

**Fix.** For `ONCE` that was [level-1](level-1-a-copy-at-a-node-that-missed-finalize.md). `REQ` had the same fault, and is now refused only through the log. See [entry 432](../432-one-rule-for-a-refused-copy.md).

**Tests.** TestOnlyTheLogRefusesAnAttemptForItsLevel and TestNoCopyOfACommittedWriteIsToldThatNoneHasRun.
