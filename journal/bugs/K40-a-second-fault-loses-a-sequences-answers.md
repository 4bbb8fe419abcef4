# K40: a second fault loses the answers of a sequence

**Found by** the model that designed [sequences](../27-reads-between-writes.md), and by [the audit](../175-a-scripts-reply-in-a-pipeline.md). **It stays a limit.** All that follows is argued from the code.

**How it shows.** Pipelined commands travel as one sequence, which commits. If their answers are lost, and the node or proxy then cannot reach the group, a write gets `COMMITTED` or `unknown`. A reply of over about 60 bytes can be lost in the same way.

**Why `committed` cannot be said.** A part with a client's ID may have been cancelled or executed earlier, so the outcome of the sequence does not give its own. Only the group's table has that.
A node asks until it is cut off, which is when the promise allows `unknown`.

**What has changed.** The proxy asks only until its timeout, and called every such end `cut-off`. It now gives [the true reason](K38-the-proxy-said-unknown-without-a-cut.md). It never says `NOTREADY` for such a part, although its question was not executed.

**Tests.** TestTheWritesOfASequenceThatIsKnownToHaveCommittedAreNotUnknown and TestACancelledPartOfASequenceIsNotCalledCommitted hold both sides of the limit.
