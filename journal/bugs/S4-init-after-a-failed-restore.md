# S4. After a failed restore, the `init` that it asked for founded an empty cluster

**How it showed.** The node that is founded first could not write the backup. `restore` said to run `init` again. The operator gave that node a new disk, and did so.
`init` said `founded cluster`, and the cluster served with no data: sold seats were free, and a request that the backup had as committed was `not-applied`.

**Cause.** One advice served both kinds of founding. With no member left, `init` drew up a new, empty charter, and the other nodes dropped the backup that they held in memory.

**Fix.** If the first node fails, `restore` says to run `restore` again. And before any node writes the backup, each marks its folder.
`init` founds no new cluster on a marked folder, also after a restart. `restore` takes one.

**Cost.** A new field in the node's record, which older releases ignore, and one more write of that record in a restore. To found an empty cluster on such nodes, empty their folders.

**Tests.** TestInitAfterAFailedRestoreFoundsNoEmptyCluster and TestInitRefusesNodesThatHaveLostTheirBackupToARestart.

**Checked** by a model that did not write the fix: the test of a restart fails without the refusal, and the tests held when repeated. Other orders of failure and wiping were only read, and nothing was found.
