# G13. The default client kept an unsent write silent for 4.9 s

**How it showed.** A write that began just after an election waited in the client behind a closed window. The client knew all along that it was not applied, and said so after half of its timeout. With any `Timeout`, as the guide and the example gateway set, writes also waited across an election.

**Cause.** [Journal 75](../75-the-promise-in-a-surge.md) let a held request wait for half of its time unless there was a surge or an election, so that a stalled disk refused nothing. And `Timeout` meant two things: a bound, and the choice to wait.

**Fix.** A request that no node has taken after one and a half election timeouts is refused; timeouts below 200 ms count as 200. The choice to wait is an option of its own, `Patient`. The guide and the example gateway do not set it. The data commands do, and so do the benchmarks and tests that set `Timeout` in order to wait.

**Cost.** Refusals where there was a wait. In the model of `internal/core/admission`, one client offers 80% of capacity for 5 s, 480,000 requests, and the node stalls at the start:

| Stall | Refused before | Refused now |
|---|---|---|
| 300 or 400 ms | 0 | 0 |
| 500 ms | 0 | 27,932 |
| 1 s | 0 | 67,155 |
| 2 s | 0 | 143,712 |

A program that set `Timeout` in order to wait must now set `Patient` too.

**Tests.** TestByDefaultNoHeldWriteIsSilentForSeconds, TestATimeoutDoesNotChooseToWaitOutAnOverload. Three tests demanded the long wait. TestByDefaultAHeldWriteWaitsOutABurstAndThenTheQueueIsKeptShort and TestAQueueThatGrowsBehindANewLeaderIsNoSurge now demand a wait of 300 ms. The third is now TestAPatientClientsHeldWriteWaitsForHalfOfItsTime.

**Checked** by a model that did not write the fix: two of its tests were seen to fail without the fix. The restored one is stricter than it was before it was weakened. `Patient` was added wherever a `Timeout` had chosen the wait, but for the example gateway and the audit's hastiest client, and to two tests of elections that demand a commit. The guide and the example gateway do not wait. One comment claimed too much, and was corrected: while every node says `no-leader` and no leader is elected, a write is still tried until `Timeout`, as before.
