# W1. A leader that answered many large reads fell silent and was deposed, and so was its successor

**How it showed.** 7,200 `MGET`s of 100 seats came at once, through 24 nodes. The leader's loop stood still for 0.46 s, and two leaders were deposed in a row.
Any pause in a group's reads did the same, such as an election on slow disks.

**Cause.** A replica answered every confirmed batch in one `Flush`, and heartbeats leave only between turns. Each origin may have 8 MiB of replies due, and nothing bounded their sum.
Besides, an origin sends a waiting batch again every 50 to 100 ms, and the replica queued and answered every copy.

**Fix.** A copy of a batch that is still queued is dropped. That is safe, because the first copy also arrived after all of its reads had begun.
After 4 MiB of answers the other batches wait for the next `Flush`, so the turn can end. That bound is for all groups of a shard, which take turns.
At first each group had its own, so a node with many groups could still answer hundreds of megabytes in one turn. Five nodes with 64 groups were sent 320 reads of 3 MB at once, on a very busy machine.
With a bound for each group, leaders were deposed in three runs of seven. With one for each shard none was, in six runs.

**Cost.** A map entry for each batch. A read that waits too long for its turn is refused: 33 to 311 of 960 in those runs, where it had been 0 to 171.
The effect on peak throughput was not measured.

**Tests.** TestCopiesOfAQueuedReadAreAnsweredOnce, TestABacklogOfReadsIsAnsweredInSeveralTurns, TestGroupsTakeTurnsToAnswerABacklogOfReads, and TestALeaderIsNotDeposedForAnsweringSeatMaps on real processes.

**Checked** by a model that did not write the fix: each of its two rules has a test that fails without it. The bound for each group was too weak, and was mended as told above. With the new bound cut to 20 bytes, 1,200 seeds passed. Bursts of writes were not tried.

**Checked** again, by a model that did not write the later fix: the test of groups that take turns fails without the shard's bound. The rest was only read: each `Flush` answers at least one batch, so it cannot spin, and a group that was put off comes first within one round.
Nothing is put off below 4 MiB in a `Flush`.
