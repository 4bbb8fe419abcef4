# C6. A lossy recovery or a restore ended holds early if group time had lagged

**How it showed.** Most clocks were slow after a restart, so group time lagged. The majority was then lost. The operator set the clocks right, as
`recover --accept-data-loss` demands, and a hold of 30 s that was under 3 s old was gone. The operator could not have known of the lag.

**Cause.** Reopening a state aged its keys by the agreed time less the group's. That difference includes the lag. `restore` did the same.

**Fix.** Reopening ages no key. A recovery first adds the time for which the surviving process has held its last entry, by its monotonic clock.
It does not use the survivor's own timing of an outage: that is one wall clock, which the operator may just have set. A restore has no such evidence, and adds nothing.

**Cost.** Holds end late: after a restore by the age of the backup, and after a recovery by the time before the survivor last started, if it has restarted.
No key gets more than the time that it had left. No format changes.

**Tests.** TestALossyRecoveryEndsNoHoldBecauseGroupTimeLagged, TestALossyRecoveryEndsNoHoldBecauseTheSurvivorsClockWasSetRight and
TestARestoreEndsNoHoldBecauseGroupTimeLagged. TestARestoredHoldHasTheTimeThatItHadInTheBackup runs real processes. TestAHoldAgesUntilALossyRecovery shows that a survivor that stays up still counts the time.

**Checked** by a model that did not write the fix: the tests fail without it. On real processes a restored hold had aged by the age of its backup without the fix, and did not with it.
