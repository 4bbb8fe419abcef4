# C1. After a power cut, one large write kept a group down with every node up

**How it showed.** A group that had a learner restarted cold, and a write of 3 MiB waited for the leader. Nothing committed.
After 12 s the leader gave up, and the next term went the same way.

**Cause.** The learner had not voted, so its first reply moved the latest barrier behind the write. Acknowledgements of replicas in doubt free nothing
that Raft has in flight. Raft stopped at 3 MiB in flight, so the barrier never left the leader. The ledger was meant to let less than that into the log.
But it lets in 2 MiB and then one more entry of any size, and it did not count the 20 bytes that go with each write.

**Fix.** The ledger counts those bytes, and Raft may have 8 MiB in flight. The ledger lets in about 6.3 at most.

**Cost.** A follower that stalls may find 8 MiB for each group in its sockets, not 3. Speed was not measured.

**Tests.** TestALargeWriteDoesNotKeepAColdStartFromItsBarrier, and TestAColdStartWithALearnerCommitsALargeWrite on real processes.

**Checked** by a model that did not write the fix: its simulator test fails with 3 MiB in flight. Cold starts with commands of the largest size, also with 6 MiB uncommitted in the old leader's log, committed at once.
