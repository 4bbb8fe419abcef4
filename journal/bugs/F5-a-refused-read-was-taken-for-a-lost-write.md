# F5. A test took a refused read for a lost write

**How it showed.** Under the race detector, TestRecoverLosesNothingEvenIfItMay once said "committed, and now reads REFUSED". Nothing was lost.

**Cause.** The test was wrong. `writers.check` compared each `GET` with the value, though any read may be refused during an election.

**Fix.** It repeats a refused read, as the other tests do.

**Cost.** None.

**Tests.** A model that did not write the change read it: every key must still be read and have the right value, and a read that is refused for good still fails the test.
