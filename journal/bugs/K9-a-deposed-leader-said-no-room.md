# K9. A deposed leader said `no-room` of a committed ID

**Found by** seed 2093463 ([205](../205-what-the-last-fresh-seeds-found.md)). A model that tested the consensus core showed it on real processes.

**How it showed.** A `DEL` committed under an ID. A deposed leader answered a `SET` under that ID with `not-applied no-room`.

**Cause.** It judged the `SET` by a threshold in its old state, which the `DEL` had passed since.

**Fix.** That of [core-1](core-1-a-refused-transaction-committed.md). A leader now answers `no-room` without an entry only if the applied log has voided the ID, which no later entry can undo. So no round of confirmation is needed.

**Tests.** TestADeposedLeaderDoesNotSayNoRoomOfACommittedID and that seed fail without the fix.

**Before `finalize` it stayed,** as seed 5028997 showed. At level 9 a refusal leaves no row, and d0d74786's replicas must apply each entry alike.
One fix needs no level: a leader answers from a threshold only for IDs that a node has made, and puts the rest through the log. It was built, and failed. A refusal whose answer is lost can be given again only from the threshold, so such calls hung (TestALostRefusalIsGivenAgain).
A round to confirm the leader before that answer was not built. It would leave [core-1](core-1-a-refused-transaction-committed.md), which also lasts until `finalize`.

**Ended** by [serving no client below level 10](../212-no-client-below-level-10.md). That seed is now an ordinary test.
