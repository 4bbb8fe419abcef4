# K1. The originals of three moved folders served at once, without a committed write

**Who found it.** A model that [checked an earlier fix](../147-the-audit-of-the-new-features.md). A model that tested the consensus core then showed it on real processes.

**How it showed.** One node was away. Three folders were moved, and served with the fifth node. Later the three originals started beside their sync marks, with the node that had been away.
They served within 0.3 s. 7ce2934a, which has no marks, waits 5 s for the fifth node, and keeps the write if that answers.

**Cause.** `provedEnough` let four proofs of five act at once. But all four can be from before the move, and then none knows the fence.

**Fix.** Proofs spare the wait only if the voters that have stayed up are all but one of a majority. The quorum that admitted the copies had one more than a majority, so one of those voters was in it.
Any other set waits, as if it had no marks.

Promptness was the reason to keep the clause. But [both needless waits](../177-two-waits-and-a-search.md) have since been mended without marks, so TestVerdictsDoNotWaitForALostVoterAfterARestartOfProcesses passes unchanged.

**What still loses the write.** If the fifth node stays down beyond the grace period, the four serve, as in 7ce2934a. They see just what they would see if all had been killed at the moment of the move, and the fifth had died. The fault model demands service then.

The finder's script never starts the fifth node again, so it still exits 1. We ran it on real processes, and a copy that starts that node 4 s after the others. 7ce2934a was given no `--marks`.

| Build | The fifth node stays down | It is back within the grace period |
|---|---|---|
| 7ce2934a | The write is lost after 5.1 s (3 runs of 3) | Reads are refused (2 of 2) |
| d0d74786 | It is lost within 0.3 s (the finder's 5 of 5) | It is lost (1 of 1) |
| 2f2402b1 | It is lost after 5.1 s (3 of 3) | Reads are refused (2 of 2) |

So the mark loses nothing here that waiting keeps. And none of the four can recognise the old copies: no byte of their folders or marks has changed since before the move.

**Cost.** With one of five nodes down, restarting three or four processes together now stops their groups for the grace period.

**Tests.** TestThreeFoldersThatHaveRunElsewhereWaitForTheGracePeriod fails `leader_completeness` without the fix. The row of TestEnough for four proofs now demands the wait. The rule only forbids more, so the proofs are unchanged.
