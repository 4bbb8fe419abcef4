# G40. With `SpreadReads`, writes with `Once` went to a follower that had served before the outage

**How it showed.** A Go client with `SpreadReads` read from five real nodes. Then the leader and two followers were frozen, and it started about 1,100 writes with `Once` in 1.5 s.
In four runs of eight, 471 to 499 waited for their whole `Timeout` and were `Unknown`. The last of them was started 0.7 s into the outage. No answer was wrong.

**Who found it.** A model that did not write the change, in a review of the fixes. [G33](G33-once-was-forwarded-to-a-lost-leader.md)'s entry had named the case.

**Cause.** A follower that still names the old leader is given only one such write at a time once another knows of no leader, unless it was the last to serve. A read from before the outage counted for that.

**Fix.** The client forgets who served last whenever a replica newly says that it knows of no leader. In eight runs, 54 to 87 writes were then `Unknown`, all from the first 0.21 s. Those are G33.

**Cost.** If the client is cut off from a working leader, and a replica then loses that leader too, writes with `Once` are `NotApplied` until another node has served one more request. That was not measured.

**Test.** TestWritesWithOnceDoNotTrustAFollowerForWhatItServedBeforeTheOutage fails without the fix.

**Tested** by a model that did not write the fix: on five real nodes, with the leader and two followers frozen, a client with `SpreadReads` started about 1,100 writes with `Once`. Without the fix, one run of six left 548 `Unknown`, the last from 0.7 s. With it, six runs left 146 to 163, all from the first 0.21 s, as did the other five without it (86 to 173).
The cost above did not show: with the client cut off from a working leader, and a follower cut off from its peers once or twice, every write committed in six runs. In all runs, each verdict fitted its key.
