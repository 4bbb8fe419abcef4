# feed-1. A restarted replica had the change after all

**Found by** a whole run of CI. TestReadersGetPastADeadReplicaThatAloneHasTheirChanges got a change where it expected a refusal, as it had [once before](../359-two-tests-that-failed-once.md). It did so again in 1 of 36 runs on crowded cores.

**The cause** was the test's premise; the answer was right. A replica saves that a write is committed with its next record, or at its next tick.
A follower that was stopped before either applied the write again after its restart, and so had the change. Usually the first node to be stopped leads, and its handover makes such a record.

**The fix.** The test makes a second write, under another tag, and waits until both are applied. Its faults and assertions are the same.
With the saving at a tick taken out, and a follower stopped first, the old test failed 8 times of 8, and the new one passed 8 times of 8.

A model that had not written this change read it. The second write is to another tag, so the reader's cursor, the faults and the assertions are as they were.
