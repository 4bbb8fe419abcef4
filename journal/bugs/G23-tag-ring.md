# G23. One unanswered command made a busy connection's tag ring grow to hundreds of MB

**How it showed.** While one write waited for its group, the ring grew with every later command on its connection, to four million places and more. The connection was then closed.

**Cause.** The ring reaches from the oldest unanswered tag to the newest.

**Fix.** Beyond 16,384 places, a ring grows only if a quarter of it is in use. Otherwise its oldest exchanges move to a map. So its size follows the most commands that were unanswered at once. It still does not shrink.

**Cost.** Not measured.

**Tests.** TestAnUnansweredCommandDoesNotGrowTheTagRing.

**Checked** by a model that did not write the fix: its test fails without the fix. In 30 random runs, with batches of up to 8,191 commands, answers out of order and some commands left waiting, no tag was lost or found twice. The ring stayed within 16,384 places, or eight times the most that were unanswered.
