# K9. A deposed leader said `no-room` of a committed ID

**Found by** seed 2093463 ([205](../205-what-the-last-fresh-seeds-found.md)). A model that tested the consensus core showed it on real processes.

**How it showed.** A `DEL` committed under an ID. A deposed leader answered a `SET` under that ID with `not-applied no-room`.

**Cause.** It judged the `SET` by a threshold in its old state, which the `DEL` had passed since.

**Fix.** That of [core-1](core-1-a-refused-transaction-committed.md). A leader now answers `no-room` without an entry only if the applied log has voided the ID, which no later entry can undo. So no round of confirmation is needed.

**Tests.** TestADeposedLeaderDoesNotSayNoRoomOfACommittedID and that seed fail without the fix.
