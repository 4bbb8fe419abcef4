# ledger-2. Verdicts were late behind scripts on a tagged connection too

**Found by** a model that checked recorded histories of the fixes since d0d74786.

**How it showed.** 400 callers shared one tagged connection to a follower, and half ran long scripts. In 4 failovers of 13, the last verdict came 2.9 to 5.0 s after the election.

**Cause and fix.** As for the pipeline in [history-9](history-9-verdicts-waited-behind-scripts.md), which has the tests: writes that were unread for lack of credit did not count as caught.

**Result.** In 10 failovers of 11, the last verdict came after 0.26 to 0.28 s. In one, 24 verdicts were late, the last at 0.79 s; that was not traced. Another cluster shared the three cores.
