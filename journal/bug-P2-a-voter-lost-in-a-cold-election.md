# P2. A voter that was lost in a cold election silenced its group for the grace period

Mended for a power cut. Two narrower cases are open.

**How it showed.** After a power cut all five voters started and elected a leader. One crashed or froze before it had answered that leader. Four were up, yet nothing committed for the grace period, 5 s by default.

**Cause.** Replicas in doubt [rejoin](02-rejoining.md) once all five back their barrier, or four and the grace period has passed. The election did not have to wait, so the wait began after it.

**What is not safe.** It was proposed to count a unanimous election as having waited. But the winner may be paused, three of its voters may elect another and commit, and two of those may lose their disks.
The first leader would then wake, find four backers, and not wait for the one voter that remembers. [The proof](../proof/two_disks/examples.py) plays that run.

**Fix.** The grace period is as it was. A voter in doubt now becomes a [witness](02-rejoining.md#witnesses) when it reaffirms its vote: it promises to stay in doubt until it holds an entry of that term, and says so.
The winner counts it as a backer of its first barrier. So all five have backed that one as soon as a majority holds it, even if the other two are gone.

The rule is in the models `rejoin` and `replacement`. A new model, `two_disks`, proves that two lost disks are safe with it if all five answer.
Each condition has a run that loses a write without it, but for two that mirror those of any witness: the voter is still in the term, and has stored the incarnations.

**What is open.** Verdicts still wait for the grace period if the lost voter had not restarted. A trusted voter can be no witness, since it could still help a forgotten vote to win: the proof has that run too.
They also wait if the leader hears of a new start, a learner's too, before a majority holds the first barrier. That moves the barrier, and the lost voter cannot back the new one.

With the fix, the audit's `cold-losses` passed with seeds 2 and 3, and its slowest verdict came 289 ms after an election. A voter that is lost *before* the recount still puts off the election for the grace period, and replies wait behind that on an ordinary connection.

**Cost.** A flag in the reply to a recount, within version 11 of the peer protocol. A voter that has reaffirmed ignores a late admission from the last leader. No message or write is added.

**Tests.** TestVerdictsDoNotWaitForAVoterThatIsLostInAColdElection, TestVerdictsArePromptThoughAVoterDiesJustAfterAColdElection, TestTwoLostDisksAndVotersThatAreLostAfterTheElectionLoseNoWrite,
TestAVoterThatHasReaffirmedIsNotTrustedOnALateAdmission, TestOnlyAWitnessOfTheLastRecountBacksTheFirstBarrier. The simulator's `safe_barrier_has_a_majority` now counts such a witness.
TestVerdictsDoNotWaitForATrustedVoterThatIsLostInAColdElection and TestVerdictsDoNotWaitIfOneVoterIsLostInAColdElectionAndOthersRestart are expected to fail.

**Checked** by someone who did not write the fix: the code was read against the changed steps of `rejoin`, and `two_disks` was run, with its checks that no obligation is empty. One use of an old wait broke what that model assumes, and is mended under [C8](bug-C8-a-grace-period-from-before-the-loss.md).
No way was found to lose a write, or to keep a witness in doubt: it follows no leader of an earlier term, and any other's entry ends its promise. About 8,000 fresh seeds and 28,000 of the script `long-pause` broke no invariant of the proof.
`safe_barrier_has_a_majority` counts a recount's witness only for the term's first entry, and only if its disk is intact. It still catches a cold start without witnesses, and a leader that counts that witness for later barriers.
