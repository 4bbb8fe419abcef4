# K50. One client's fast clock made others get `no-room` after a shortage

**Found by** a model that ran fresh seeds ([180](../180-fresh-seeds.md)).

**Cause.** A refusal raised a threshold for every ID of its second. If that second lay ahead, other clients reached it after the shortage had ended.

**Fix.** That of [core-1](core-1-a-refused-transaction-committed.md): a refusal now voids only its own ID.

**Test.** TestAFastClocksRefusalStopsNoOtherID fails without the fix.
