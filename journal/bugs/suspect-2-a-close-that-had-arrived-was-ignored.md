# suspect-2. After a short pause, the `DEL` of a client that had closed freed a sold seat

**Found by** a model that tried suspected losses on real processes.

**How it showed.** A node or proxy was paused for 200 ms. Its client closed, and the seat was sold elsewhere. The `DEL` then ran, in 58 tries of 60.

**Cause.** Every lease lasted 400 ms from its date, and a close was looked for only after a longer wait.

**Fix.** A close that has arrived ends the leases at once. It is told from a half-close by the kernel's times; [entry 430](../430-late-writes-by-evidence.md) has the rule, what failed, and the costs. The find's script now undoes 0 sales of 20.

**Tests.** TestAWriteIsLateIfItsClientClosedDuringAPause and TestAClientThatGivesUpEndsItsLeasesAtOnceButAHalfCloseBehindItsCommandsDoesNot. The row "a hang-up" of TestDeadline expected the 400 ms, and now expects none.
