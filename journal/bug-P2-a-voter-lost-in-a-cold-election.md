# P2. A voter that is lost in a cold election silences its group for the grace period

Open.

**How it shows.** After a power cut all five voters start and elect a leader. One crashes or freezes before it has answered that leader. Four are up, yet nothing commits for the grace period, 5 s by default.

**Cause.** Replicas in doubt [rejoin](02-rejoining.md) once all five back their barrier, or four and the grace period has passed. The election did not have to wait, so the wait begins after it.

**What was tried.** A unanimous election could count as having waited. That changes a rule on which the safety of two lost disks rests, and it has no proof.

**Tests.** TestVerdictsDoNotWaitForAVoterThatIsLostInAColdElection and TestVerdictsArePromptThoughAVoterDiesJustAfterAColdElection are expected to fail.
