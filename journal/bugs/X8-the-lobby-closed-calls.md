# X8. The peer port closed calls that it was serving, so `recover` failed with many groups

Also found as M11.

**How it showed.** With 1,024 groups, `recover --yes` failed for about half of them, with `no answer ... EOF`. And 512 idle strangers could cut off any long call, which was then carried out and reported as failed.

**Cause.** The peer port's lobby holds 512 connections, and closes the oldest. A call kept its seat while it was served, and `recover` made one call for each group at once.

**Fix.** A call leaves the lobby once its request has come. A node makes at most 128 of a recovery's calls at once, or fewer under a low limit on open files.
A call that has waited for its turn cannot recover a group twice: see [S1](S1-a-second-recovery-voided-the-first.md).

**Cost.** The lobby no longer bounds the calls that are being served. With TLS only nodes can make those. A node that freezes during a recovery of over 128 groups holds up the others' calls for 30 s at a time. Speed was not measured.

**Tests.** TestStrangersCannotCutOffACallThatIsBeingServed, TestRecoverOfManyGroupsIsNotCutOffByTheLobby, TestRecoverReachesEveryGroupOfTheLargestCluster and TestRecoverAcceptsLossInEveryGroupOfTheLargestCluster.

**Checked** by a model that did not write the fix: the test of the lobby fails without the fix. The three tests of many groups pass, and the two given ones differ only in their marks.
