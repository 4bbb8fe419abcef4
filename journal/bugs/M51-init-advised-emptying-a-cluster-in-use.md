# M51. `init` advised emptying every folder of a restored cluster that was in use

**How it showed.** A cluster had been restored, and a group had later moved off its founders. One founder then started on an empty folder, and so advised `init`.
That said: `too few nodes have written group 0 of the backup, so stop every node, empty its folder, start it, and run restore again`. The group was healthy, and every write since the backup would have been lost.

**Who found it.** A model that did not write the change, in a review of the fixes.

**Cause.** [S8](S8-init-founded-a-partial-restore.md)'s check went by the founding map, so a founder that had given its replica away counted as empty.
[M27](M27-the-advised-init-failed.md)'s warning about a cluster in use came only if all the nodes were members.

**Fix.** The check takes the newest map that the nodes have. The warning comes whenever any of them is a member, since a cluster in use can also really have lost disks.

**Cost.** One more call to each node at the end of a restore.

**Tests.** TestInitDoesNotAdviseEmptyingARestoredClusterThatIsInUse fails without the newer map. TestInitDoesNotCallARestoreFinishedThatTooFewNodesHaveWritten was **changed**: it now also asks for the warning, and fails without it.

After a restore that most nodes have lost, `status` still suggests a lossy recovery where `init` says to restore again. Both keep the whole backup, as M27 records, so that was left.

**Tested** by a model that did not write the fix: on real nodes, a restored cluster was drained off its founders, one of which was then emptied. `init` advised emptying nothing, and the later writes stayed. After a restore that had really failed, it gave the warning and then the advice. The changed test was read, and is stricter.
