# design-1: a new leader's queue had no deadline

**Found by** a model that reviewed the design.

**How it showed.** One client had 500 long scripts pending at a follower when the leader died. Another client's `SET`, at the other follower, had its verdict 13.5 s after the election.

**The cause, the fix and its cost** are those of [history-9](history-9-verdicts-waited-behind-scripts.md). The verdict now comes after 0.25 s.

**Test.** TestCaughtWritesDoNotWaitBehindScripts.
