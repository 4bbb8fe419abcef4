# K25. Verdicts are late if a group elects among starved voters

**Expected to fail:** TestVerdictsArePromptThoughTheOtherVotersAreStarved.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** A busy group elected a leader while its other machines were short of processor time or bandwidth: see [journal 166](../166-reads-leave-a-slow-leader.md).

**Cause.** A verdict needs the new leader and a majority to act several times in turn, and each may first wait for a processor.

**Partly mended.** Starved nodes no longer hold [needless elections](starved-1-slow-was-taken-for-cut-off.md), nor replace [a leader that has only just won](history-13-late-verdicts-with-many-holds-pending.md).
No rule can pass the test. After an election, a majority must store an entry, and then a replica must learn that and answer. Each of those two steps can wait 300 ms for a processor, and the limit is 400 ms.

**The test** lets the voters run for 5 ms between stalls of 100 to 300 ms, and asks a healthy node. Most timings pass, so it tries up to 100. It has no load, and no shortage of bandwidth.
