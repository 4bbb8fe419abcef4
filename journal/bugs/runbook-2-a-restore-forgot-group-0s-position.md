# runbook-2. A restore forgot the term and index of group 0

**Found by** a model that followed the operator's manual under faults.

**How it showed.** A cluster had once been restored under clocks that were an hour fast. After the next restore, under true clocks, group 0's term was lower than before. The other groups' rose.

**Cause.** The command tries the way to each node with an empty piece, whose group, term and index are all 0. The node took a group's position from its first piece. Usually the clock hid that.

**Fix.** The position comes from the pieces that have data. **Cost:** none.

**Test.** TestARestoreResumesAboveTheBackupsTermInEveryGroup.
