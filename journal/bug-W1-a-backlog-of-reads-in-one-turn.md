# W1. A leader that answered many large reads fell silent and was deposed, and so was its successor

**How it showed.** 7,200 `MGET`s of 100 seats came at once, through 24 nodes. The leader's loop stood still for 0.46 s, and two leaders were deposed in a row.
Any pause in a group's reads did the same, such as an election on slow disks.

**Cause.** A replica answered every confirmed batch in one `Flush`, and heartbeats leave only between turns. Each origin may have 8 MiB of replies due, and nothing bounded their sum.
Besides, an origin sends a waiting batch again every 50 to 100 ms, and the replica queued and answered every copy.

**Fix.** A copy of a batch that is still queued is dropped. That is safe, because the first copy also arrived after all of its reads had begun.
After 4 MiB of answers the other batches wait for the next `Flush`, so the turn can end. That bound is for one group.

**Cost.** A map entry for each batch. The effect on peak throughput was not measured.

**Tests.** TestCopiesOfAQueuedReadAreAnsweredOnce, TestABacklogOfReadsIsAnsweredInSeveralTurns, and TestALeaderIsNotDeposedForAnsweringSeatMaps on real processes.
