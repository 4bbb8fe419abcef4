# S52. A damaged `given-up` file let a log that was given up count again

**How it showed.** A log that had been away during a lossy recovery came back while `given-up` was damaged, and its replica was whole again.
A testing model had revived the old group with three such nodes ([M41](M41-an-unreadable-record-of-recoveries.md)). By argument one is enough, if the source was blank itself and two survivors have not heard of the recovery.

**Who found it.** That testing model. The fix is by a model that did not write the change, in a review of the fixes.

**Cause.** A damaged file was taken for an empty one, "as part of a lost disk". But nothing else made that disk count as lost.

**Fix.** A start that finds the file damaged gives up every group in every log, under one new token, and writes the file anew. So each log's replicas are blank once. They keep their data.

**Cost.** Such a node must rejoin as after any other damage. If it was the only voter of a group, that group needs `--accept-data-loss` again.
The token is under a number that no group has. Older releases take no notice of it.

**Test.** TestADamagedRecordOfWhatWasGivenUpMakesEveryLogBlankOnce fails without the fix, and crashes at every point.

**Not checked.** The case with three real nodes was not run again. A file that is missing cannot be told from one that never was.

**Tested** by a model that did not write the fix: on five real nodes, four logs that had been away during a lossy recovery came back with `given-up` damaged. The old group served at 9c0f860, and not with the fix. One damaged node of three mended itself. A cluster of one node stopped serving, and its log spoke of another log that did not exist. Each ran once.
Since [S82](S82-given-up-became-a-weak-point.md) only older releases write that file, and the log names the damage.
