# A8. Writes that a node knew to have committed were told `UNKNOWN`

**How it showed.** A node heard that a pipelined sequence had committed, but got no transcript of its answers. Then it was cut off, and said `UNKNOWN` for each write of the sequence.

**Cause.** Without a transcript the origin proposes each write again, so that the outcome table gives its result. It kept nothing of the sequence's own outcome.

**Fix.** The origin keeps the position of each plain write that the sequence has performed. If it cannot get the result, the client gets the error `COMMITTED`, as for a transaction.
A part with a request ID of its own may have been a duplicate or cancelled, so it stays `unknown`, which a node that is cut off may say.
The ID of a plain part can be cancelled too, since `verdict pending` shows it. So a replica that answers without a transcript says whether any such ID had been used before.
At first a leader left that out for an entry that it had just applied. But such an entry may repeat one from before an outage of 10 s,
whose transcript is gone. A cancelled part was then told `COMMITTED`, by a node that was not even cut off. Now every answer is made in one way.

**Cost.** One more field in an answer, so the peer protocol's version rises. A plain write can now get the error `COMMITTED`, and the audit and the simulator accept that from a node that is cut off.

Seed 7305905 of the simulator then failed: after a lossy recovery such a write's ID had expired, and a connected node said `COMMITTED`, with the true position. Before this fix it said `UNKNOWN` there.
The check was wrong to allow the answer only in place of `unknown`. If the ID is below the floor, it now judges the answer as it does `expired`.

**Tests.** TestTheWritesOfASequenceThatIsKnownToHaveCommittedAreNotUnknown, TestACancelledPartOfASequenceIsNotCalledCommitted, TestACancelledPartIsNotCalledCommittedWhenItsSequenceIsRepeated, TestAWriteThatCommittedWithoutItsResultSaysSo.

**Checked** by a model that did not write the fix: one untrue `COMMITTED` was found and mended, as told above. The simulator's changed check caught it. That check still compares the position with the log, and the audit's judge, which was only read, still demands
one effect and a node that is cut off or stopping. So both are as strict as for the `UNKNOWN` that this answer replaces.

**Checked** again, by a model that did not write the later fix: the test of the repeated sequence fails without it. The change was otherwise only read, and nothing was found.

**Checked** for seed 7305905, by a model that did not change the check. The answer that `COMMITTED` replaced there was `expired`, and its position is the log's. A position that is off by one fails that seed.
A connected node that drops results still fails six of the first 40 seeds. The check accepts one case more: an ID that is below some replica's floor, where `expired` would be accepted too. 1,500 seeds pass.
