# surge-5. With 2,000 Go clients, a cluster did not recover from a surge

**Found by** a model that tested surges, on five nodes that shared one core. Nothing was served 25 s after a surge of 10 s. There were 350 to 770 elections with no fault, and 55,000 to 72,000 writes ended as `Unknown`.

**The cause.** Two loops fed each other. News to all clients kept the shards from their heartbeats, and each election was more news. And clients took a busy node for a silent one, sent their requests again, and dialled anew.

**The fix.** [A round has a bound](../500-a-round-has-a-bound.md), and [a crowd waits its turn](../501-a-crowd-waits-its-turn.md).

**Tests.** TestACrowdIsServedInASurgeAndIsWellAfterIt, TestACrowdThatDoesNotKnowItsSizeCollapses, TestAShardHasItsTurnsHoweverManyClientsAreWrittenTo, TestOneOfACrowdPingsAboutOnceInATurn, TestOneOfACrowdIsPatientOnlyWithoutEvidence.
