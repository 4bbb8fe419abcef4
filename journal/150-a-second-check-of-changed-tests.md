# 150. A second check of changed tests

A model that wrote none of them read what was removed or changed since 7ce2934a in the tests, the simulator, the checkers, the benchmarks' judges and the proofs.
As in [116](116-a-check-of-changed-tests.md), it asked whether each old test was wrong, and whether the new one is as strict. It found no wrong answer and no lost write.

## What it found

| Finding | Now |
|---|---|
| **A story with a censor keeps the pre-vote,** so none of those, among them the guards of elections, met a candidate that asks before its own vote is durable (117). The seeds did. | TestACandidateLeadsOnlyOnceItsOwnVoteIsDurable and TestATermThatItsCandidateForgetsIsClosedLikeAnyOther. Both fail without the rule. Its planted bug must now be caught by `durable-vote`. |
| **TestThreadsThatShareThePythonClientAllOutliveAFrozenNode was weaker** (141). It froze the leader before Python had started, so the failover could be over before any thread wrote. | All eight threads write, freeze the leader, and write again at once. Without suspicion, it stays in office for a timeout. |
| **TestByDefaultAHeldWriteWaitsOutABurstAndThenTheQueueIsKeptShort is looser** (120). Its 10 ms were the insides of a rule that is gone, and no document promised them. But its new limit followed the constant that it should check. | It says half a credit. The 40 ms for which a request may stay in that queue are unchanged. |
| **Every old test that kills a node now drops its sync mark** (132), which a real `kill -9` does not. | Left, since they stage a machine's crash. Thirteen tests of kills, old copies and empty disks were run once with the marks kept, and passed. |
| **The audit's `cut-off-only` is looser** (147). A proxy may say `unknown` after its whole timeout, if no majority could serve. | Left. The old rule was wrong: 7ce2934a's manual says the same. Two planted answers hold both conditions. |
| **TestAProxyDoesNotSayIDAheadWhileACopyIsOpen was replaced** by TestAProxyLeavesNoCopyOfAWriteThatGotIDAhead, when the proxy began to ask first (147). | The new one checks the promise itself, and failed three times of three with both fixes taken out. But no test now aims at the first fix, `unknown` while a copy is open, which still serves if the question goes unanswered. |
| **Eleven tests of `compare` were removed,** and no entry said so. | They are named below. |

## Asking for votes early is safe

- The candidate's own vote enters its ballot only once it is durable, with all the log before it. The ballot is of one term, and is not closed without that vote.
- A candidate that loses power forgets a term that it has not led. Its voters do not vote for it again, and their votes name its earlier start.
- A write that is fenced to the forgotten term is in no log. A later term closes it, as after any election that nobody won. The second new story asks for its fate.
- A recount may raise a fence before the candidate's vote is durable. Its voters' terms are durable, so that is as if it had died before winning.
- The proof's `campaign` allows more than before. Its one new guard follows from an invariant, so no old step is lost.

| Experiment on the simulator's stories | Result |
|---|---|
| No censor brings the pre-vote back | Seven fail, each at the election that it scripts. None fails a check of safety. |
| Every campaign asks early | Four fail, and none by an invariant. Two are about slow or stalled disks, which is why the rule is narrower. The others are the two that 117 left open. |

Of those, TestRetentionChangesUnderFaults gets `overloaded` for a write that was never sent, which is true. TestAnOldCursorIsGoodAtANewReplica demands to see a page that says "fetching".
Under today's rule, 65 of 500 timings see none. In all 500 the map becomes true, and the cursor is not trimmed. Both tests demand more than is promised, pass today, and are unchanged.

## What held

| Change | Verdict |
|---|---|
| `durable-vote` and its planted bug | The old ones named the mechanism. The bug is caught 5 times in 25 seeds. |
| The invariants take a disk with a proof for intact (132) | Only if its chain is the last that was admitted, which the simulator knows by itself. All ten planted bugs of marks are caught, and five older ones of rejoining and fences. |
| The planted bugs as a whole | A run was cut short when 63 of 91 had been caught. None had been missed. |
| The first pulse, and `pauseOne` (132) | The simulator was wrong: it lacked a real node's first beat, and waited for a node that it had paused. |
| TestOnlyANewLeadersOriginInheritsWhatItsGroupWasServed, and the set-ups of 120 | The mechanisms are gone. The checks of the others are the same. |
| TestALargeBatchIsWrittenOnce (121) | The same bound, on a clock by which no sync is slow. A new test has the slow disk. |
| TestARollingUpgradeUnderFaults (130) | It is new. Faults were added because checks had no case, which is stricter. It skips `prompt`, and rolls back only half of the nodes. It passed in 67 s on four cores. |
| TestRunawayScriptsCauseNoElection (143) | Stricter, which mends 116's finding. It passed on four cores. |
| The test of the known issues (148) | As strict: the marked and the listed tests must still be the same. |
| TestAResendOfACommittedWriteDoesNotWaitAtANodeWithoutAReplica | Stricter: it must now pass. |
| The test of roles lets readers use `top` and `upgrade-status` | Both verbs are new, and the manual gives them to readers. |
| The audit skips `outcomes-survive` after a restore to other groups, and closes connections that would idle for 800 ms | Neither touches an old plan at the default rate. |
| `bench faults` gives a surge's workers at most half of the clients' cores | The generator's own delay still counts in a verdict's time. Figures from before and after do not have the same generator. |
| `bench --sample-writes` | It judges fewer writes, and is off by default. The new acceptance run uses it, so its history is a sample. |
| `verdict check`, the rest of the audit, the sale's judge and `.ci/run` | More checks, or the same ones in another order. They were read, and not run. |

## The tests of `compare`

| Removed | Successor |
|---|---|
| TestKillMeasuresVerdictAndCleansUp, TestEqualMeasuresBothStoresAndCanBeRedrawn, TestEqualMeasuresEtcdWithNoFault | TestEachStoreIsMeasuredAndJudged. It asks the sale's judge, and no longer for a checked history. |
| TestOneBadRunMissesTheBar, TestReadoutsHideNoBadRun, TestScenariosShareTrialsAndAreMadeAgainFromReadouts | TestTableFromLines, whose table shows the worst run |
| TestSetupsNameEtcdsTiming | TestBadArguments |
| TestImpactCountsExactlyTheWritesHit, TestOnlyNewTermsAreCounted, TestAGeneratorOutlivesEndedThreads | None. Their code is gone. |
| TestOnlyTheIdempotentRetryOfAHoldIsToldThatItWon | TestEtcdRetryGetsItsFirstResult |
