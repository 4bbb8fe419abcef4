# P2. A voter that was lost in a cold election silenced its group for the grace period

**Its two needless waits are mended:** see [journal 177](../177-two-waits-and-a-search.md). The rest of this entry is from before that.

**Its main case is a stated limit**, and no longer a known issue. Its marked test is now TestVerdictsWaitOnlyForTheGracePeriodIfOneVoterIsLostInAColdElectionAndOthersRestart, which passes: see [journal 101b](../101b-five-limits.md).

Partly mended. The wait is still needed in one case. It also remains in some where it may not be needed.

**How it showed.** After a power cut all five voters started and elected a leader. One crashed or froze before it had answered that leader. Four were up, yet nothing committed for the grace period, 5 s by default.

**Cause.** Replicas in doubt [rejoin](../02-rejoining.md) once all five back their barrier, or four and the grace period has passed. The election did not have to wait, so the wait began after it.

**What is not safe.** It was proposed to count a unanimous election as having waited. But the winner may be paused, three of its voters may elect another and commit, and two of those may lose their disks.
The first leader would then wake, find four backers, and not wait for the one voter that remembers. [The proof](../../proof/two_disks/examples.py) plays that run.

**Fix.** The grace period is as it was. A voter in doubt now becomes a [witness](../02-rejoining.md#witnesses) when it reaffirms its vote: it promises to stay in doubt until it holds an entry of that term, and says so.
The winner counts it as a backer of its first barrier. So all five have backed that one as soon as a majority holds it, even if the other two are gone.

The rule is in the models `rejoin` and `replacement`. A new model, `two_disks`, proves that two lost disks are safe with it if all five answer.
Each condition has a run that loses a write without it, but for two that mirror those of any witness: the voter is still in the term, and has stored the incarnations.

**Two later fixes.** Verdicts still waited if the lost voter had not restarted. A trusted voter can be no witness, since it could still help a forgotten vote to win: the proof has that run too.
So it now gives up its trust as it votes, if it hears every voter and too few are trusted for a majority. It takes a new nonce, and vouches for its own disk. In the proof that is `restart` and then `vouch`, so no step is new.
Its doubt says that it has stayed up. Its clock therefore still overrules the others' ([C5](C5-a-voter-that-stayed-up.md)), it is no recent start ([C8](C8-a-grace-period-from-before-the-loss.md)), and it is never taken for an old copy.

They also waited if the leader heard of a new start, a learner's too, before a majority held the first barrier. That moves the barrier, and the lost voter cannot back the new one.
After a unanimous recount the leader now drops the replies of new starts, until its first commit or for half a timeout. To the proof they are lost messages.

**What is open.** If fewer than a majority of the starts that elected the leader are left, it needs new ones to hold a barrier, and waits for the lost voter. No rule can spare that wait.
Let E be lost and B and C restart. The leader sees the same if it was paused, an operator vouched for B, C and E, those committed a write, and B and C then started from old disks.
E alone remembers, and answers within the grace period, so the fault model promises that write. [`two_electors_start_again`](../../proof/two_disks/examples.py) plays that run, and loses the write without the wait.

Both later fixes also fall back on the wait if their moment is missed: if the trusted voter has a write under way when it votes, or if the first barrier takes over half a timeout to reach a majority.

**A third later fix.** The trusted voter also kept its trust if it had not heard every voter. A candidate runs as soon as it has heard the last start, so its request can reach a voter before that start's standing does.
A model that did not write the fix found this on real processes, in 2 of 98 runs; see the end of this entry.
The request for a vote now says that the candidate hears every voter, and that too few are trusted. The voter gives up its trust on that word too.
The proof allows `restart` and `vouch` at any time at which the log is durable, so no step is new, and a stale word costs only a needless rejoining.
Its author had half of all requests say so falsely, in 1,000 fresh seeds of the simulator, and none failed. It was not run on real processes.

With the fix, the audit's `cold-losses` passed with seeds 2 and 3, and its slowest verdict came 289 ms after an election. A voter that is lost *before* the recount still puts off the election for the grace period, and replies wait behind that on an ordinary connection.

**Cost.** A flag in the reply to a recount, within version 11 of the peer protocol. A voter that has reaffirmed ignores a late admission from the last leader. No message or write is added.
The later fixes add a flag to a doubt, within version 12. A voter that stayed up must rejoin after such an election, and a replica that starts during one may rejoin half a timeout later.
The third adds a flag to each of Raft's messages, within version 13.

**Tests.** TestVerdictsDoNotWaitForAVoterThatIsLostInAColdElection, TestVerdictsArePromptThoughAVoterDiesJustAfterAColdElection, TestTwoLostDisksAndVotersThatAreLostAfterTheElectionLoseNoWrite,
TestAVoterThatHasReaffirmedIsNotTrustedOnALateAdmission, TestOnlyAWitnessOfTheLastRecountBacksTheFirstBarrier. The simulator's `safe_barrier_has_a_majority` now counts such a witness.
TestVerdictsDoNotWaitForATrustedVoterThatIsLostInAColdElection and TestVerdictsDoNotWaitIfOneVoterIsLostInAColdElectionAndOneRestarts are for the later fixes.
The simulator used to allow a vouched replica only on an operator's word. It now also allows one that was trusted in the same process, and checks it as a new start.
TestVerdictsDoNotWaitForALostVoterThatHadNotHeardEveryStart fails without the third. It has lost its mark, and its check that the voter keeps its trust.
TestVerdictsDoNotWaitIfOneVoterIsLostInAColdElectionAndOthersRestart is expected to fail.
So are TestVerdictsDoNotWaitForALostVoterThatHadAWriteUnderWay and TestVerdictsDoNotWaitForALostVoterIfTheFirstBarrierIsSlow, which show the two fall-backs.
TestAVoterWithAWriteUnderWayKeepsItsTrust and TestALeaderHearsNewStartsIfItsFirstBarrierNeedsThem hold the rules behind those, and each fails with its rule taken out.

**Checked** by a model that did not write the first fix, before the later ones: the code was read against the changed steps of `rejoin`, and `two_disks` was run, with its checks that no obligation is empty. One use of an old wait broke what that model assumes, and is mended under [C8](C8-a-grace-period-from-before-the-loss.md).
No way was found to lose a write, or to keep a witness in doubt: it follows no leader of an earlier term, and any other's entry ends its promise. About 8,000 fresh seeds and 28,000 of the script `long-pause` broke no invariant of the proof.
`safe_barrier_has_a_majority` counts a recount's witness only for the term's first entry, and only if its disk is intact. It still catches a cold start without witnesses, and a leader that counts that witness for later barriers.

**Checked** again, by a model that did not write the later fixes. Giving up trust was read against `restart` and `vouch` in all three models, and `two_disks` was run with its new counterexample.
The random script of [C8](C8-a-grace-period-from-before-the-loss.md)'s last check ran with these fixes. Voters gave up their trust over 3,000 times, and no write was lost. Nor was one in 4,000 fresh seeds.
The simulator's wider rule for vouching still catches a replica in doubt that vouches for itself, which is now a planted bug. Nothing was run on real processes.
One more cost was found by reading: until it has rejoined, such a voter confirms no read, and neither gives nor takes a tail.

**Tested** by a model that did not write the fix: on real processes, three of five voters restarted, and one that had stayed up was frozen or killed at the election. The verdict took 5 s in 4 of 4 runs before the later fixes, and at most 0.04 s in 96 of 98 after.
The other two took 5 s, as did 5 of 5 in which one start reached that voter late: that is the case of the third later fix. Ten runs with a lost voter and one more restart were prompt, but so were five before the fix.

**Checked** by a model that did not write the fixes: the tests that they changed are as strict as before. TestOnlyAnswersFromAfterTheLastVoteCount only wraps each question in the new type of reply, and its checks are the same.
The codec's samples set the new flags. TestVerdictsDoNotWaitIfOneVoterIsLostInAColdElectionAndOthersRestart takes the same steps through a helper.

**Tested** by a model that did not write the fix: with the third later fix, on real processes, one start reached the lost voter late, and the verdict took at most 0.08 s in 30 of 30 runs. In 35 more, a bare majority acknowledged writes, one or two of it came back with old or empty disks, one start was cut off from the voters that had stayed up, and those were frozen at the election. No write was lost. How many of those runs gave up trust on the candidate's word was not counted.
With every request for a vote saying so, 250 seeds and the stories of lost disks passed. By reading, both models allow `restart` and `vouch` for any reason; the proof was not run again. The changed test lost only a check of its setting that the fix makes false, and its check of the verdict is the same.
