# A7. One dead leader made current nodes refuse reads between pipelined writes

**How it showed.** Connections alternated writes and large reads on a slot, and the leader died with its last answers. The reads were `REFUSED`, at nodes that were in the majority. No answer was wrong.

**Cause.** Such a read cannot be made again once a later write has taken effect, so every replica keeps its answer in a transcript. A replica kept 4 MiB of those. Each origin may have 12 MiB on its way.

**Fix.** A replica holds every transcript for five election timeouts, whatever its size. That time begins anew with each term, until the transcript is 10 s old.

The leader bounds their memory. If a sequence could take the held transcripts beyond 16 MiB, it proposes the sequence's cancellation in its place. That goes through the log, so a copy that an earlier leader
has committed keeps its outcome. The origin takes a cancelled sequence as one that performed no part, and the connection sends its commands again, in order. No other write waits for room.

**Cost.** A group answers about 16 MiB a second through sequences, with the default timeout. Beyond that, each change between reading and writing costs a round.
Sixteen connections sent batches of `INCR`, `GET` and the `GET` of a value to one group for 5 s, in which its leader was killed. That was one run each, on three cores:

| Value | Commands before | After | Slowest batch of 600 before | After |
|--:|--:|--:|--:|--:|
| 10 B | 1,414,200 | 1,387,200 | 153 ms | 170 ms |
| 900 B | 773,400 | 233,400 | 4,157 ms | 1,532 ms |
| 20 kB | 49,200 | 42,600 | 2,947 ms | 1,837 ms |

All replies were in order, and none was refused, before or after. A busy group's replica holds 16 MiB of transcripts, where it kept 4. The log's format is the same.

It still takes only one more fault to lose an answer: the next leader has skipped the entry by a snapshot, the group is down for 10 s, or the origin hears nothing for five timeouts while the group goes on.

**Tests.** TestOneDeadLeaderRefusesNoReadBetweenWrites, TestASequenceWhoseAnswersCouldNotBeHeldIsNotPerformed, TestATranscriptIsHeldWhateverItsSizeAndThroughAnElection.

**Checked** by a model that did not write the fix, for wrong answers and for memory. A leader was changed to cancel a third of all sequences at random. 1,000 seeds of the simulator passed with it, and so did 40 s of TestSoak, with 33 faults.
On real nodes, up to sixteen connections sent the batches above, with 900 B and 20 kB, through the death of the leader. In six runs every reply was right, and none was refused.
The 16 MiB are for each replica, and the manual's figure for memory left them out. It names them now. The commands of a cancelled sequence take a round each, so their verdicts can be late ([P6](P6-a-verdict-waits-in-line.md)).

**Tested** by a model that did not write the fix: twelve connections alternated writes with reads of 900 B or 20 kB at real followers, and the leader was frozen and then killed. In four runs all 382,000 replies were right, and none was refused.
