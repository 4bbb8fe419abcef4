# S8. `init` said `founded` of a restore that had lost some groups

**How it showed.** A restore failed after its first node had written the backup, and the other nodes restarted. The advised `init` said `founded cluster`, but the groups never served.

**Cause.** A node holds the backup only in memory until it writes it. After a restart it starts those replicas blank, to be mended by the others. Nobody checked that enough others had them.

**Fix.** Once the nodes of a restore are founded, the command asks each for its replicas. If a majority of some group's are empty, it fails, names the groups, and says to restore again.

**Cost.** One more call to each node at the end of a restore.

**Tests.** TestInitDoesNotCallARestoreFinishedThatTooFewNodesHaveWritten and TestInitFinishesARestoreThatOneNodeHasLost.

**Checked** by a model that did not write the fix: the first test fails without the check. Both held 25 times under the race detector, so no finished restore was called incomplete.
