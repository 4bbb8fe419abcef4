# M53. The advice to restore did not say that it loses the later writes of every group

**How it showed.** When one group had no replica left, `status` and the manual said to restore a backup, and nothing more. The other groups still served, and a restore loses all that they have taken since the backup.

**Who found it.** A model that did not write the change, in a review of the fixes, by reading.

**Cause.** A restore founds a whole cluster, and a backup needs every group.

**Fix.** Both now say so, and to read those writes out first. There is still no way to restore one group, or to start one empty. That would be a new feature, for a loss that is outside the fault model.

**Cost.** None.

**Test.** TestTheAdviceToRestoreSaysThatItSetsBackTheOtherGroups fails without the fix. That `backup`, `drain` and a replacement are refused meanwhile was only read.

**Tested** by a model that did not write the fix: on real nodes with a group's only replica lost, `status` gave the new advice, and `backup` was refused. `drain`, `move` and a replacement were not tried.
