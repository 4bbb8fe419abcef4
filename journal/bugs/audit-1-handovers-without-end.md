# audit-1. With slow disks and one node down, leaders handed over without end

**Found by** a model that checked recorded histories under disk and clock faults.

**How it showed.** Flushes took 150 ms, and one node of five was killed. 64 groups then held 547 elections in 30 s, and 27% of the reads were refused. Two slow disks were enough. No answer was wrong.

**Cause.** A leader hands over if the voters that it reaches cannot write and another is missing, since a successor might reach that one. It did not ask whether any could. Each successor was in the same position, and handed over again.

**Fix.** It now does so only if some voter that it hears does not suspect the missing one. Pings carry that already.

**Test.** TestSlowDisksAndADeadNodeCauseNoHandovers fails without the fix. A first form of it, with every disk slow and a steady stream of writes, did not. The find's script now sees no election and no refused read.
