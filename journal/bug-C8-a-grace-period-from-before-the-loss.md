# C8. A grace period that had run out before two disks were lost still counted

**How it showed.** In the simulator. Four of five voters waited out the grace period, and their candidate was paused, just before or just after it won. The fifth returned, and committed a write with two of the others.
Those two then restarted from old disks, and the paused one woke. It acted at once, with four voters that lacked the write: it led a term that already had a leader, or admitted voters behind its successor's back. Either loses the write. All five answered within half the grace period, so [the fault model](../docs/fault-model.md) promises otherwise.

**Cause.** A candidate, and the leader that it became, remembered only that they had waited. They did not notice that the voters had started again since.

**Fix.** A leader is spared a second wait only if the starts that elected it are enough by themselves to back its barrier.
A candidate has not waited if it has first heard of two starts within the last grace period. One does not count, or a fifth voter in a crash loop would keep the others from electing.

The rules only forbid more. [The model `two_disks`](../proof/README.md#what-is-proved) assumes what they are meant to achieve, and has no timers. That no other use of an old wait remains is not proved.

**Cost.** Four voters wait for the grace period again if two replicas start during their wait, or if one of the four restarts or is lost between the election and the first commit, and the rest are too few. No format changes.

**Tests.** TestALeaderWaitsAgainForVotersThatHaveRestartedSinceItsElection, TestACandidateWaitsAgainForVotersThatHaveRestartedSinceItsWait, TestTwoNewStartsBeginTheGracePeriodAgain.
