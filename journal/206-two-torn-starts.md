# Two torn starts hid the log

**How it showed.** `TestStartsThatEachMissOtherFilesLoseNothing` failed once, with seed 45. Its crashes depend on timing: that seed then failed 8 of 2,189 runs, and 69a0d942 failed too.
Two starts in a row could not read a segment. Each began a new log, and lost power while it wrote the first batch. The next start could read everything, but found no log, and kept only the snapshots.
The replicas were marked blank, so their peers would have mended them. On a majority it would have lost writes.

**Cause.** Each header names the oldest segment that is needed. The newest header may be of a torn batch, so a start believes the one before it.
Here that one was torn too. It said that its own log needed nothing older, and so the old log was never read.

**Fix.** A header is believed only if another follows it in the same run of consecutive segments. A log that is begun afresh skips a number, and says nothing about the batch before it.

**Rejected.** A start could read the older segments whenever it finds no batch in the newer. But dropped segments might then pass for the present log, if that were destroyed.

**Tests.** `TestTwoTornStartsOfANewLogDoNotHideTheOld` fails without the fix. Its first version failed with the fix too, since it left a note of the new log's end, which is written only after the batch. No existing test changed.
