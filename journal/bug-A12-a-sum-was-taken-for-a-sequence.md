# A12. After the fix of A8, a failover in a surge ended in a storm of elections

**How it showed.** In the audit at 62191e2, each of the three surges had over a thousand elections, which went on after the load had fallen. Connected nodes said `unknown` 47,299 times. 2cad112 has no such storm.

**Cause.** [A8's fix](bug-A8-committed-parts-called-unknown.md) looks up each part of a sequence whose transcript is gone. It guessed that an outcome was a sequence's if the question had room for a response and the result was an integer of up to 2,048.
Every `FATE` has such room, and an increment's sum is such an integer. So after a failover the new leader made up to 2,048 lookups for each ID that it was asked about, missed its heartbeats, and left the same questions to its successor.

**Fix.** Nothing is guessed. A question says whether it is about the origin's own sequence, and the leader sees that from a forwarded write. The lookups are then no more than the parts that the origin sent.

**Cost.** One more flag in a question, within version 11 of the peer protocol.

**Tests.** TestAQuestionAboutAnIncrementLooksForNoParts fails without the fix. TestAnOriginSaysWhichOfItsQuestionsAreAboutSequences guards the flag. TestACancelledPartOfASequenceIsNotCalledCommitted now sets it in the question that it makes.
