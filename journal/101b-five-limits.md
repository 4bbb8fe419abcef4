# 101b. Five known issues that are limits

Each of these had a test that was expected to fail. But no design could pass it, so the list of bugs promised mending that cannot come.
Each is now stated once, with its reason: four in [the guarantees](../docs/guarantees.md#when-no-verdict-can-come-in-time), and G2 in [the fault model](../docs/fault-model.md#limits).
Their entries in [`bugs/`](bugs) have the arguments, and what was tried.

| Issue | The test that was expected to fail | Its story now, with the same faults | What that checks |
|---|---|---|---|
| P6 | TestAVerdictDoesNotWaitForAnEarlierCommandOfAnotherGroup | TestAVerdictWaitsOnlyForTheRepliesBeforeIt | The later write takes effect at once, nothing is answered out of turn, and both replies come in order when the first can. The later write is an `INCR`, so that the two replies differ. |
| E7 | TestAFrozenNodeGivesItsVerdictsWithinTwoTimeouts | TestAnotherNodeGivesAFrozenNodesVerdict | Another node gives the verdict meanwhile, the woken node gives the same, and the write counts once. |
| G33 | TestAWriteWithOnceThatReachedALostLeaderEndsPromptly | TestAWriteWithOnceThatReachedALostLeaderWaitsForAMajorityOrItsTimeout | No answer is made up. A majority's verdict is passed on, and without one the write is `Unknown` at its deadline. |
| G2 | TestLargeReadsThatStartAtOnceAreNotSentAgainWhileTheirRepliesAreMade | TestLargeReadsThatStartAtOnceGetTheirValues | Every read gets its whole value, which was not checked before. The bytes on the link are no longer judged here; TestLargeReadsThatStartAtOnceAreNotSentAgainWhileTheirRepliesArrive still judges them. |
| P2, its main case | TestVerdictsDoNotWaitIfOneVoterIsLostInAColdElectionAndOthersRestart | TestVerdictsWaitOnlyForTheGracePeriodIfOneVoterIsLostInAColdElectionAndOthersRestart | The verdict comes within the grace period and two timeouts of the election. |

P2's two other cases may be mendable, and keep their marked tests and their line.

P5 is no true limit, and keeps its tests and its line too. A voter could take a snapshot's description first, acknowledge the tail, and keep its old log until the gap is filled.
A model of that on the unchanged Raft library lost nothing in 1,200 random runs, with 46,000 commits that needed such a voter; dropping the old log failed 125.
It was not built: the log on disk would need two bases, recovery and the proof would change, and such a voter could not count as mended. And P5 needs three of five voters down or behind at once.
[A later attempt](bugs/P5-verdicts-wait-for-a-laggard.md#an-attempt-spurs) passed both tests, and was not safe enough to keep.
