# A22. After a pause of the whole cluster, `FATE` said `IDAHEAD` of an ID that was dated now

**How it showed.** All five nodes were stopped for 62 s, and woken. Until the group's next entry, 800 of 800 questions about new IDs got `IDAHEAD`, with every clock right. After 50 s they got `open`.

**Who found it.** A testing model, on real processes.

**Cause.** The ID was compared with the time of the last entry. A leader that stays in office through the pause has no newer one. Writes were right, since each gets a new entry.

**Fix.** An answer from a current state is `IDAHEAD` only if the ID is also ahead of the replica's estimate of group time, and of its own clock. Otherwise it is `open`, which is true of any ID that the log lacks.

**Cost.** None. A replica whose clock is fast says `open` of an ID that is ahead; the write itself still gets `IDAHEAD`.

**Test.** TestFateCallsNoIDAheadAfterTheWholeGroupWasPaused fails without the fix.

**Tested** by a model that did not write the fix: the first script, with all five nodes stopped for 62 s, now gets `open` 800 times of 800. By reading, a write that its origin asks about still gets `IDAHEAD`, since that is what the origin makes of `open`.
