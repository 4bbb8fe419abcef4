# K32. Verdicts are late on shared cores, even after a graceful stop

**Expected to fail:** TestVerdictsArePromptAfterAHandoverOnSharedCores. There, four of the five voters stall for 100 to 300 ms at a time.

A model that tried to repeat the graceful stop's case on real processes did not see it. Nor did a simulated handover to a starved voter show it, in 100 timings.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** Plans of the audit that ran side by side, with no surge, had late verdicts: 575 ms after a graceful stop ([journal 176](../176-what-leaderless-groups-send.md)), and 2.3 s in `upgrade` ([journal 202](../202-power-cuts-that-reach-the-drive.md)).

**Cause.** In the first case, handovers to a starved node failed. The others were not traced.

**Not mended.** [Journal 208](../208-a-deadline-in-every-queue.md)'s designs do not reach it, since no queue is involved. A verdict needs turns of the leader, of a majority, and of the leader again, and a cancellation needs the same. So no rule can pass the test, by [the argument of K25](K25-an-election-among-starved-voters.md).

**Tried again** after [starved-1](starved-1-slow-was-taken-for-cut-off.md)'s fix. The audit's plan `restarts` ran for both builds side by side, on four cores that they shared with four busy loops.
The slowest verdicts of three runs took 411, 188 and 333 ms with d0d74786, and 169, 170 and 203 ms with 28e323cf. The new build's stops take longer, so its runs went on alone for over half of their time.
That left no late verdict to trace, and no change was made.
