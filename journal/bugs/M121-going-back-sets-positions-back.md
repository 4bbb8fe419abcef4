# M121. Going back to 2cad112 can set terms and indexes back

Open.

**How it showed.** A cluster was restored under 12c09b1, and then from an older backup under 2cad112. Its terms and indexes were then lower than before. Without the first restore they were not.

**Who found it.** A testing model, on real processes.

**Cause.** [S5](S5-positions-went-back.md)'s fix raised the rates at which the clock counts terms and indexes. The old release still uses the old ones.

**Why it stays.** The old binary and its backup cannot be changed, and know nothing of what came later. So the only fix is to go back to the old rates, which brings back S5 for every user. S5 was the worse bug.

**Test.** TestPositionsRiseInARestoreByTheOldRelease is expected to fail.

**Ended:** going back to 2cad112 is [no longer supported](../76-one-level.md).
