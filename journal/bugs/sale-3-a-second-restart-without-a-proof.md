# sale-3. A second restart, while a proof was withheld, stopped groups

**Found by** a model that tested the fixes of fences-1 and fences-2.

**How it shows.** Two nodes of five are down, one clock is fast, and another voter is paused. The last node restarts twice before that voter is back. All 32 groups then stayed without a leader, in two runs of two.

**Cause.** A start withholds its proof while the only clock that it has heard disagrees with its own. Its sync mark stored no proof meanwhile, so the next start had none.

**Fix.** The mark keeps the proof, says that it is withheld, and has the time of the boot by the clock that was in dispute. The next start goes on by that clock, as the first would have.
Only keeping the proof is unsafe: a machine that was resumed from a snapshot could set its clock, restart, and be believed. That was tried, and the simulator then elected a leader by one intact disk.

**Cost.** A word of the mark's record that was unused.

**Tests.** TestAWrongClockAndAnotherFaultEndNoProof has a new story, which fails without the fix. TestAMachineThatIsResumedFromASnapshotHasNoProof now goes on to set the clock and restart.
