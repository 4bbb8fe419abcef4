# M50. A recovery from a spare that had failed did not say to restart its node

**How it showed.** The node had no room for the new snapshot. After room was made, every further run repeated the old error, and `status` went on advising the same run.

**Who found it.** A testing model of [S37](S37-a-recovery-left-one-copy.md)'s fix, on real processes. The fix is by a model that did not write the change, in a review of the fixes.

**Cause.** A failed write fails the store until a restart. [S33](S33-a-failed-recovery-hid-its-source.md)'s advice was given only if the recovery had ended a replica, and this node had none.

**Fix.** It is also given if the store has failed.

**Cost.** As in S33, no other recovery is planned until that node is restarted or stopped.

**Test.** TestAFailedRecoveryFromASpareSaysToRestart fails without the fix. It blocks the file's name; a full disk was not tried again.

**Tested** by a model that did not write the fix: on real nodes with a full disk, the recovery from a spare failed and said to restart the node. After that it succeeded, with every key. It ran once.
