# sale-3. A second restart, while a proof is withheld, stops groups

Open, and without a marked test. d0d74786 has it too.

**Found by** a model that tested the fixes of fences-1 and fences-2.

**How it shows.** Two nodes of five are down, one clock is fast, and another voter is paused. The last node restarts twice before that voter is back. All 32 groups then stayed without a leader, in two runs of two.

**Cause.** A start withholds its proof while the only clock that it has heard disagrees with its own. Its sync mark stores no proof meanwhile, so the next start has none.
