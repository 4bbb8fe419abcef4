# A12. After the fix of A8, a failover in a surge ended in a storm of elections

**How it showed.** In the audit at 62191e2, each of the three surges had over a thousand elections, which went on after the load had fallen. Connected nodes said `unknown` 47,299 times. 2cad112 has no such storm.

**Cause.** [A8's fix](A8-committed-parts-called-unknown.md) looks up each part of a sequence whose transcript is gone. It guessed that an outcome was a sequence's if the question had room for a response and the result was an integer of up to 2,048.
Every `FATE` has such room, and an increment's sum is such an integer. So after a failover the new leader made up to 2,048 lookups for each ID that it was asked about, missed its heartbeats, and left the same questions to its successor.

**Fix.** Nothing is guessed. A question says whether it is about the origin's own sequence, and the leader sees that from a forwarded write. The lookups are then no more than the parts that the origin sent.

**Cost.** One more flag in a question, within version 11 of the peer protocol.

**Tests.** TestAQuestionAboutAnIncrementLooksForNoParts fails without the fix. TestAnOriginSaysWhichOfItsQuestionsAreAboutSequences guards the flag. TestACancelledPartOfASequenceIsNotCalledCommitted now sets it in the question that it makes.

**Checked** by a model that did not write the fix: nothing was found. TestOnlyASequenceIsPreemptedWhicheverWayItsAnswerComes was added. It tries a repeated forward, a question after a receipt, both in a new term, and a question to the node's own replica.
It fails with the old guess, and if a forward or a question loses the flag. Both changed tests are as strict: that of the cancelled part fails if nothing is ever preempted, and TestEveryKindSurvivesTheWire if the flag is not sent.
A repeated question about a real sequence still costs a lookup for each part, but the origin's window counts 80 bytes or more for each. In reading how forwards and questions are answered, no other work was found that is far beyond what the window counts.
In the audit of this fix (`results/audit.md` at 69a0d942), six surges had 233 to 258 elections each, and no `unknown` from a connected node. All six still had late verdicts (P1, P6).
