# suspect-1. A lost forward ran half an election timeout late

**Found by** a model that tried suspected losses on real processes.

**How it showed.** With a timeout of 5 s, one connection between nodes was reset. A plain `DEL` ran after 2.9 s, and undid 20 sales of 20.

**Cause.** The forward was repeated only by a timer. Meanwhile renewals passed in the control lane, and counted as service.

**Fix.** A lost connection repeats its forwards at once, a stalled lane is a gap, and a copy is as old as the first forward. See [entry 430](../430-late-writes-by-evidence.md).

**Cost.** A forward that has been lost for over 400 ms is refused, where it used to run.

**Tests.** TestAForwardIsRepeatedAtOnceIfItsConnectionIsLost, TestACopyOfAForwardIsLateIfTheFirstLeftOverALeaseAgo, TestRenewalsThatPassAStalledLaneKeepNoLease and TestNoRenewalRevivesAWriteThatCameLate.
