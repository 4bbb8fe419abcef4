# A62. After the fix of A26, one client with a fast clock could fill a group's memory

**How it showed.** 500,000 resends of one ID that was 179 s ahead filled a limit of 16 MiB. Other clients' new keys got `OOM` for 200 s. Before the fix of [A26](A26-a-valid-id-is-called-ahead-without-a-replica.md), they took no memory.

**Who found it.** A testing model, on real processes, while trying to break that fix.

**Cause.** Each attempt that passed through the log while it was ahead left a trace, which stays until the ID expires.

**Fix.** A trace is needed only if the origin cannot tell whether the ID is ahead. If it is ahead even of the latest that group time can be, the origin asks for no trace, and applies the rule of [A19](A19-a-write-that-was-ahead-took-effect-late.md).
That rule can take a lost write for one that passed. But this ID was ahead when it was sent, so `IDAHEAD` is true either way.
The bound on group time is the one by which a node refuses writes; see [A60](A60-old-news-of-group-time.md). Here it must also rest on a reading from the last two election timeouts, and the origin asks for one.

Another fix was built and dropped: after 16 attempts, those of one ID shared a trace. It brought back A26 for such an ID, and did not help if each attempt had a new ID.

**Cost.** One more byte for each forwarded write, within peer protocol 13. The log keeps its format.

**Limits.** Attempts still take a row each if they are less than half an election timeout beyond the limit. Such a row lives about as long as a valid write's.
So do those that a node without a replica forwards while it has no recent reading, which is for about a round trip.
If most clocks jump ahead just before a write is lost, it can get `IDAHEAD` by the time from before the jump. This is by argument.

**Tests.** TestWritesThatAreClearlyAheadTakeNoMemory fails if the leader names every trace, or if a node without a replica does not ask for the time.
TestAWriteThatLeftNoTraceDoesNotTakeEffectAfterALaterOne fails if the origin does not apply the older rule. The codec's test has the new field.
On real processes, the testing model's flood took 1 KB in place of 20 MB, and 0.8 MB with an ID that became valid during it. New keys were accepted. The scripts of A19, A25 and A26 were run again.
In 551,000 pipelined calls with IDs around the limits and 85 faults, none was out of order or got a false `IDAHEAD`.

**Tested** by a model that did not write the fix: on real processes, 500,000 resends took no memory, the cases of A19, A25 and A26 held, and 353,000 pipelined calls with 62 faults kept their order and got no false `IDAHEAD`.
A19's wrong order came back if the later write's ID expires before the origin asks about it, as after a pause longer than the retention period. `EXPIRED` does not count as committed, so the first write was proposed again and took effect last.
That was so in 7 runs of 7, three with default settings, and in none of 4 before this fix. An ID over three minutes ahead had the same fault before it. Both are mended by [A80](A80-a-later-write-that-expired.md).
