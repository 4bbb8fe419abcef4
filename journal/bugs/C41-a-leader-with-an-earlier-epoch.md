# C41. Voters that had heard a later epoch ignored their leader's pause

**How it showed.** A short-lived leader began a new epoch of the stopwatch, and only one of the other four voters heard of it. The remaining three elected a leader, in the old epoch.
That one was paused for 4 s, committed a hold with the first two, and died. The hold ended 3.4 s early. No node restarted.

**Who found it.** A model that did not write the change, in a review of the fixes.

**Cause.** Readings were ordered by epoch first. So those two voters ignored every reading of their leader, for as long as it led, and took its entries without [giving up its pause](C7-a-leader-whose-clocks-stopped.md).

**Fix.** Readings are ordered by term alone, and one of another epoch replaces the report. A voter that still has writes of the later epoch keeps its lower report, by the fix of [C40](C40-a-successor-that-lacked-the-hold.md).

**Cost.** None is known. No format changes.

**Test.** TestAHoldLastsThoughItsVotersHadHeardALaterEpochThanItsLeaders fails without the fix. It was checked only by its author, and only in the simulator.

**Tested** by a model that did not write the fix: it was read, and was part of the random runs and the runs on real processes in [C40](C40-a-successor-that-lacked-the-hold.md)'s entry. No story was aimed at it, and nothing was found.
