# K40: a second fault loses the answers of a sequence

**Found by** the model that designed [sequences](../27-reads-between-writes.md), and by [the audit](../175-a-scripts-reply-in-a-pipeline.md). **The lost reply is a limit, and the lost verdict an open bug.**

**How it shows.** Pipelined commands travel as one sequence, which commits. If their answers are lost, and the node or proxy then cannot reach the group, a write gets `COMMITTED` or `unknown`. A reply of over about 60 bytes can be lost in the same way.

**Why `committed` cannot be said.** A part with a client's ID may have been cancelled or executed earlier, so the outcome of the sequence does not give its own. Only the group's table has that.
A node asks until it is cut off, which is when the promise allows `unknown`.

**What has changed.** The proxy asks only until its timeout, and called every such end `cut-off`. It now gives [the true reason](K38-the-proxy-said-unknown-without-a-cut.md). It never says `NOTREADY` for such a part, although its question was not executed.

**One part needed no second fault.** Without a transcript, the proxy asked for each write's outcome in a round of its own. A batch has up to 1,024, so the timeout could end first. It now asks for all at once.
That was found by reading, and shown only with a mock node: TestTheWritesOfALostTranscriptAreRecalledInOneRound fails without the change.

**Why the rest has no fix.** Take two runs in which the sequence commits, and all that carries its transcript is lost before the cut. In one, a part's ID had been cancelled, or its key had another value. The node or proxy gets the same bytes in both, so it cannot give the reply.
To put the transcript in every answer only moves the loss to that answer. A proxy could say `COMMITTED` for a plain write as a node does, if the answer to `FATE` told it that no part was preempted. That needs a new field, and was not built.
A model that tried to refute this went further: a bit for each part, in every answer that says that the sequence committed, would give the verdict for clients' IDs too.

**Tests.** TestTheWritesOfASequenceThatIsKnownToHaveCommittedAreNotUnknown and TestACancelledPartOfASequenceIsNotCalledCommitted hold both sides of the limit.

**Expected to fail:** TestAPartWithItsOwnIDIsNotUnknownOnceItsSequenceIsKnownToHaveCommitted. It gives a node the real answer of a group that has forgotten the transcript, and then cuts it off.
