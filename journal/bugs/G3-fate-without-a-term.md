# G3. `Fate` without a term said `Open` of an acknowledged write

**How it showed.** A client that had been idle since an earlier term asked just after the leader died. In most of 20 rounds it was told `Open` of a write that had been acknowledged before it asked.

**Cause.** The client asked about the term that it knew. If that term is closed, any replica past it answers without confirming that it is current. Its `term-closed` says nothing of later terms, but the client turned it into `Open`.

**Fix.** The client asks about a term that never closes, so the answer is confirmed as a read is.

**Cost.** Such a question always takes a round of confirmation, and waits for a leader. Not measured.

**Tests.** TestFateWithoutATermSeesEveryAcknowledgedWrite. TestFateWithoutATermIsNeverNotApplied now expects the new term in the question.

**Checked** by a model that did not write the fix: both tests fail without the fix. The changed one differs only in the term that it expects.
