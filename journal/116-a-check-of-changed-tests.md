# 116. A check of changed tests

A model that wrote none of them read the tests that journals 77, 83, 86, 91 to 94, 96, 97, 101, 101b and 104 changed. It asked whether each scenario lives on as strictly,
and whether a limit, a timing or a workload was changed where the system should have been.

## What it found

| Finding | Now |
|---|---|
| **A false `not-applied`.** The resend that goes with a question (101) was taken for dead if it got `EXPIRED`, though it may have committed and been forgotten. The client then asked only about the term before, which a lagging replica denies. Shown in `settle` alone: it needs a write that waits until its ID expires. | Mended: the write ends as expired. TestAnExpiredResendHasNotFailed |
| **A workload was changed to pass.** TestAResendOfACommittedWriteDoesNotWaitAtANodeWithoutAReplica had its origin earn credit first (104). From idle it fails. | It has its old story, and is marked as W3. The easier one is TestAResendOfACommittedWriteDoesNotWaitAtABusyNodeWithoutAReplica. |
| TestTheFloorWaitsForABacklogAndThenCatchesUp rightly allows a cancellation after its election. But it no longer showed that a whole backlog commits after several retention periods. | TestABacklogOfSeveralRetentionPeriodsCommitsUnderOneLeader |
| TestAFloodIsRefusedWhileAReplicaRejoinsBehindIt allowed a whole timeout, where the documents say half. Its old 10 ms came from a limit that is gone. | It allows 0.6. |
| No model of the client had cancellations, new IDs or lagging replicas. | TestNewIDsAndResendsBesideQuestionsGiveNoWrongAnswer. It fails if an old ID's answer counts for the new, or a refused resend for the attempt before it. It did not find the first row. |
| The audit's `isVoid` holds a `no-room` ID to never commit, but asks for no cause, as it does for `cancelled`. | Left. A needless `no-room` would pass `answer-form`. |

## What held

- **An old ID cannot commit after the client has taken a new one.** It does so only on `cancelled`, which the log has decided. An origin refuses on its own word only a write that never had an ID. A cancellation behind a commit answers with that commit. Answers about the old ID are dropped, and the caller is told the last ID.
- `verdict check` and the audit became stricter about `cancelled`.
- TestVerdictsWaitOnlyForOneCreditThoughLanesAreFull is looser by a stated limit: a leader must replicate what it inherits. The five stories of 101b keep their faults.
- TestTwentyThousandPendingWritesAreSettledByOneEntry needs its writes in the log, so it needs credit. TestWritesThatWaitToBeTakenGetTheirVerdictsAtTheElectionToo has the burst from idle.
- TestClientsThatHangUpDuringAnOutageDoNotExhaustMemory keeps its bound on memory, and still demands a commit. The backlogs at the memory limit keep their load, and the marked one still fails by `EXPIRED`.
- The looser model of `settle` still fails if a refused resend is taken for the end of both attempts.
- Without their pre-votes, 313 of the tests beside censoring stories pass. The seven that fail do so for want of the election that they script, and none by a check of safety.
- The rest follow a changed mechanism, or correct a wrong expectation. They were read, and not run. Of 96, the renamed result kinds were only sampled.

All 113 tests that are gone since d6876b1 are named in the journal, each with its successor or the reason for none. The successors that are named exist. Those outside the entries above were not compared here.

## The last changes

Another model read the changes that came after this check, and ran nothing.

| Change | Finding |
|---|---|
| TestRunawayScriptsCauseNoElection | **Weaker, and changed to pass:** it runs without suspicion, though default settings lost leaders in one flood of six. That stays a known issue. One group again gets 150 scripts, and a leader that steps down now counts |
| `DBSIZE` after `CLUSTER NODES` | **Could be silently wrong,** after a hand-over or beside a group without a leader. It is now an error then |
| TestAMoveOutlivesEachFaultAtEachStep | The test was wrong, and its assertions are the same |
| The planted bugs of a swap; the simulator without the race detector | Each slightly weaker |
| `health.idleCores`, from a quarter to one | A tuned threshold, which no unit test pins |
| TestARefusedReadIsNotGivenAnothersValue, api's fake backend, the feed's tests | As strict |
| The pool checker leaves open writes out | Sound. But an open `TXN` can count as applied for its strings, and not for its pool |

It found no lost write in snapshots of changes, and no stale read in bundles.
