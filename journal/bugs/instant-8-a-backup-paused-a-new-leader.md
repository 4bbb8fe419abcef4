# instant-8. A backup's pause made a new leader's verdicts late

**Found by** a model that read the fix of [instant-6](instant-6-starved-nodes-found-no-cut.md). It was then shown in the simulator, and not on real processes.

**How it showed.** A backup asks leaders to pause for up to four election timeouts. The pause lasts that long if another leader is slow to answer, or the node that asked dies. A leader that had just been elected then gave a verdict after 1.2 s.

**Cause.** The pause took no account of the verdicts that were due.

**Fix.** In the first two election timeouts of a term, all pauses together last an eighth of a timeout at most. A backlog's deadlines leave a quarter spare.
If that is too short for the backup, the leader's log grows, the backup sees that, and it tries again. So a shorter pause makes no cut wrong.
Not to pause at all would be simpler. But under load, no backup could then find its instant while leaders are being moved.

**Cost.** On starved nodes or long links, a backup may need another attempt after each election.

**Tests.** TestABackupsPauseMakesNoVerdictLate fails without the fix. TestANewLeaderPausesBriefly bounds the cost.
