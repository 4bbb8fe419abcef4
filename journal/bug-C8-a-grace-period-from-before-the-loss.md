# C8. A grace period that had run out before two disks were lost still counted

**How it showed.** In the simulator. Four of five voters waited out the grace period, and their candidate was paused, just before or just after it won. The fifth returned, and committed a write with two of the others.
Those two then restarted from old disks, and the paused one woke. It acted at once, with four voters that lacked the write: it led a term that already had a leader, or admitted voters behind its successor's back. Either loses the write. All five answered within half the grace period, so [the fault model](../docs/fault-model.md) promises otherwise.

**Cause.** A candidate, and the leader that it became, remembered only that they had waited. They did not notice that the voters had started again since.

**Fix.** A leader is spared a second wait only if the starts that elected it are enough by themselves to back its barrier.
A candidate has not waited if two of its voters are starts that it first heard of within the last grace period. One does not count, or a voter in a crash loop could keep the others from electing.
A leader's own wait for backers has the same rule. So if two disks are lost one after the other, the fifth voter's grace period may run from the first.

The rules only forbid more. [The model `two_disks`](../proof/README.md#what-is-proved) assumes what they are meant to achieve, and has no timers. That no other use of an old wait remains is not proved.

**Cost.** Four voters wait for the grace period again if two of them start during their wait, or if one of the four restarts or is lost between the election and the first commit, and the rest are too few. No format changes.

**Tests.** TestALeaderWaitsAgainForVotersThatHaveRestartedSinceItsElection, TestACandidateWaitsAgainForVotersThatHaveRestartedSinceItsWait, TestTwoNewStartsBeginTheGracePeriodAgain,
TestACandidateWaitsAgainForVotersWhoseVotesComeBeforeTheirStandings, TestALeaderWaitsAgainForBackersThatHaveRestartedDuringItsWait,
TestLearnersThatKeepRestartingDoNotPutOffAColdElection, TestTwoVotersThatRestartInTurnDoNotPutOffAColdElection.

**Checked** by someone who did not write the fix: its two stories fail without it. Two faults were found in the simulator, and mended.
The fix first counted the starts of all replicas, so two learners in crash loops, or two voters that were up in turn, kept four voters from ever electing.
And a leader that was paused near the end of its own wait admitted voters on the word of two disks that were lost meanwhile. That broke what `two_disks` assumes, though no run lost a write by it.
With those changes, twenty patterns of crash loops served wherever they did without the fix. Nobody else has yet tried to break the changes.
