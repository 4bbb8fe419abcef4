# C8. A grace period that had run out before two disks were lost still counted

**How it showed.** In the simulator. Four of five voters waited out the grace period, and their candidate was paused, just before or just after it won. The fifth returned, and committed a write with two of the others.
Those two then restarted from old disks, and the paused one woke. It acted at once, with four voters that lacked the write: it led a term that already had a leader, or admitted voters behind its successor's back. Either loses the write. All five answered within half the grace period, so [the fault model](../../docs/fault-model.md) promises otherwise.

**Cause.** A candidate, and the leader that it became, remembered only that they had waited. They did not notice that the voters had started again since.

**Fix.** A leader is spared a second wait only if the starts that elected it are enough by themselves to back its barrier.
A candidate's wait speaks for only one start that it first heard of within the last grace period. One is allowed, or a voter in a crash loop could keep the others from electing.
Further ones are left out of the count: before it runs, in its recount, and among the electors that back its barrier.
A leader's own wait for backers has the same rule. So if two disks are lost one after the other, the fifth voter's grace period may run from the first.

At first two such starts voided the wait, even if the candidate needed neither. Among seven or nine voters, with one down, two that kept restarting together then kept the group without a leader. Leaving them out mends that.

**Proof.** [The model `two_disks`](../../proof/README.md#what-is-proved) used to assume that no quorum of four has both lost disks in it. It now derives that from the rule.
Any start may be a grace period old, but for those of two disks that are lost at once, which is the fault model's condition. Four voters act only if three of them are trusted or old starts.
Without the rule for candidates, or the one for leaders, a run like those above loses a write, and z3 finds the induction broken. The model has no clock: that the code measures a start's age rightly rests on the stories.

**Cost.** Four voters wait for the grace period again if two of them start during their wait, or if one of the four restarts or is lost between the election and the first commit, and the rest are too few. No format changes.

**Tests.** TestALeaderWaitsAgainForVotersThatHaveRestartedSinceItsElection, TestACandidateWaitsAgainForVotersThatHaveRestartedSinceItsWait, TestTwoNewStartsBeginTheGracePeriodAgain,
TestACandidateWaitsAgainForVotersWhoseVotesComeBeforeTheirStandings, TestALeaderWaitsAgainForBackersThatHaveRestartedDuringItsWait,
TestLearnersThatKeepRestartingDoNotPutOffAColdElection, TestTwoVotersThatRestartInTurnDoNotPutOffAColdElection.
TestTwoVotersThatKeepRestartingDoNotPutOffAColdElectionAmongNine and TestAWaitSpeaksForOneRecentStart are for the starts that are left out.

**Checked** by a model that did not write the fix: its two stories fail without it. Two faults were found in the simulator, and mended.
The fix first counted the starts of all replicas, so two learners in crash loops, or two voters that were up in turn, kept four voters from ever electing.
And a leader that was paused near the end of its own wait admitted voters on the word of two disks that were lost meanwhile. That broke what `two_disks` assumes, though no run lost a write by it.
With those changes, twenty patterns of crash loops served wherever they did without the fix.

**Checked** again, by a model that wrote neither change. Five breaks were planted, and each failed a story. The two first stories gained a short wait, and still fail without their rules.
Of 27 patterns of crash loops among five to nine voters, two served only without the fix. They were mended later, as told above. Four served neither with it nor without: there the voters that were needed were up for 10 ms at most.

**Checked** again, by a model that did not write the rule that leaves starts out. The code was read against `win_cold` and `pass_cold_barrier`, and allows no quorum that they forbid. `two_disks` was run.
A random script paused a candidate or leader at each step of a cold election, let the others commit, and then took one disk or two, among three to seven voters and with moves.
In over 2,000 runs no write was lost. With the limit of one recent start taken out, it broke an invariant in 5 of 190 runs.
The model reads "all five answer within the grace period" as: nobody goes on without a voter after that time. A voter that answers in time, and is lost again before anyone is elected, is not covered.

**Tested** by a model that did not write the fix: on real processes, with one of nine voters down and two restarting together every 1.5 s, the group committed 5.1 s after a cold start in 3 of 3 runs.
244 overlapping kills, crash loops, pauses, cuts and lost disks among five voters lost no write. The changed tests were read, and are as strict as before; the proof was not run.
