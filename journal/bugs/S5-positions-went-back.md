# S5. Terms and indexes went back in a restore that followed a recovery

**How it showed.** Restore a backup, lose a majority, recover, and restore the same backup again. Positions then lay below those that the recovered cluster had given out,
though the manual calls them good as fencing tokens. Indexes did so for 18 hours, and terms for 17 minutes.

**Cause.** A new history starts at the clock, or at the last known position plus a gap, whichever is higher. The gaps were worth 18 hours and 17 minutes of the clock.
So a second new history ran that far ahead of it, and a restore knows only the clock and the backup. A recovery also took group time for the clock, if that was ahead.

**Fix.** The clock now counts 1,024 indexes and 2 terms a millisecond, and the gaps are 2^20 and 2^10: a second, and half of one. A recovery takes about as long.
These rates also put the clock above any lead that an earlier release's gaps have built up. A recovery takes positions from the agreed clock alone.

As before, the clocks need agree only within a second. So a restore just after a recovery could still start lower, and it now first waits for 3 s.

**Cost.** A restore takes 3 s longer. After a recovery or a restore, indexes are near 2^51 and take one more byte in a record. They stay below 2^53 until 2248. A removed replica whose log is over 2^19 entries behind
the oldest member's start is now destroyed at once, as if the group had been recovered without it; the bound was 2^29. No format changes. Speed was not measured.

**Tests.** TestPositionsRiseThroughARestoreThatFollowsARecovery, TestARestoreJustAfterARecoveryStartsAboveIt and TestPositionsAfterARecoveryDoNotFollowAGroupTimeThatIsAhead.

**Checked** by a model that did not write the fix: a cluster that a real build of 2cad112 had restored and recovered was upgraded, recovered again, and restored from a backup of 2cad112. Terms and indexes rose each time.
The test fails with the old gap. The margin of `Superseded` and the rates were only argued: a group would need a million entries a second to outrun the clock.

The wait was **checked** by a model that did not write it: its test fails without it, restores of real nodes pass, and the command's timeout is an hour. The sum of its margins was only read.
