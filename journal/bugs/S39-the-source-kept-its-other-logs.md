# S39. The source of a lossy recovery did not give up its own other logs

**How it showed.** The source ran without its `log` and `snapshots` volumes, on a snapshot that lay beneath one, so the plan counted it as empty. After the recovery it restarted with the volumes, and had a whole replica of the old history.
Beside two survivors that had not heard of the recovery, that would be a majority of five with their logs.

**Who found it.** A testing model of [S15](S15-unmounted-logs-revived-a-group.md)'s fix suspected it from the code, and a test then showed the whole replica. A revived group was not shown.

**Cause.** Only the nodes that took the claim gave up their other logs, and the source takes none.

**Fix.** A source that is blank gives them up too, after the others have agreed and before it writes.

**Cost.** One more synced file at such a source. If the recovery then fails, that log stays given up, as at the others.

**Test.** TestTheSourceOfARecoveryGivesUpALogThatWasNotMounted fails without the fix.

**Tested** by a model that did not write the fix: five real nodes ran without their logs through a lossy recovery, and restarted with them. All five, the source too, counted as empty, and the two that were asked refused to read. A snapshot beneath a volume was only read.
