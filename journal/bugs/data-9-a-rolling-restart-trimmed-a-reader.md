# data-9. A reader that was behind got `TRIMMED` in a rolling restart

**Who found it.** A model that tested commands and data.

**How it showed.** Two nodes of three restarted. A reader took 10 of 100 changes at the third, which then restarted too. Every node said `TRIMMED`, though only one had restarted since the cursor was last used.

**Cause.** A restarted replica fetched older changes only when a reader asked that very replica.

**Fix.** A replica that serves readers tells the other members the earliest of their cursors, at most once in an election timeout. Those that lack changes after it fetch them. This begins at level 10.

**Not chosen.** Fetching everything after each start would also serve a reader that sleeps through the whole restart. But it moves up to `--feed-size` bytes just while a node catches up, even if nobody reads the feed. That was argued, not measured.

**Cost.** A small message to each member five times a second, from a replica that has readers. Changes that have not been fetched when that replica stops are still lost.

**Test.** TestACursorInUseOutlivesTheReplicaThatServedIt.
