# surge-4. `SlowestAttempt` timed attempts that were never sent

**Found by** a model that tested surges. After a kill, 18 to 207 writes seemed late by up to 3.5 s, though no node had them.

**The cause.** A write met a refused connection, and was known to be unsent. Its timer ran on while it waited for the new leader.

**The fix.** `Unsent` drops the time of that attempt, unless another may be at a node. `Attempts` still counts it: that is how the write passes the new leader's window, having had its turn once.

The checks now give three times for the writes that are open at an election. Every such write is in the third, and the limit of the first two is the one that their sum had.

| Writes | Timed from | `impact.Failover` | `check.Settling` | Limit |
|---|---|---|---|---|
| that a node held at the election | the election | `Held` | `Held` | two timeouts |
| that were sent after it | sending | `After` | `After` | two timeouts |
| all | the call | `Settled`, `Unsettled` | `Call` | none |

Only a write's slowest attempt is known, so a write that was late in both ways counts once.

**Tests.** TestAnAttemptThatNeverLeftIsNotTimed, TestAnUnsentCopyDoesNotEndTheTimeOfAnOpenAttempt, TestAFailoverHasThreeTimes.
