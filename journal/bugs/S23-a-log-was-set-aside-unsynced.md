# S23. A log that was set aside unsynced could never be taken back

**How it showed.** Random histories of the store found it. A process was killed between a write and its sync. The next start read that batch, but not the next segment, and set the log aside.
Then the power failed. The replicas stayed blank at every later start, though all files could be read and nothing that they had acknowledged was lost.

**Cause.** The start copied the batch's entries to the new log, and the power cut took them from the old one. A replica [takes its old log back](S6-a-failed-read-deleted-a-file.md) only if that is no less up to date.

**Fix.** Before it sets a log aside, a start syncs the last segment in which it found a batch, as it does when it goes on with a log.

**Cost.** One more sync in such a start. No format changes.

**Tests.** TestALogThatIsSetAsideIsAsDurableAsItsCopy.

**Tested** by a model that did not write the fix: the change was read, and no fault found. The 208 faulty starts of [S20](S20-an-older-snapshot-voided-its-log.md) ran it after SIGKILLs, but without a power cut they cannot show this bug.
