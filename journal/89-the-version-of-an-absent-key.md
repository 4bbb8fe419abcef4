# The version of an absent key

**The problem.** Every absent key had version 0, so `TXN IF key VERSION v` held for a key that had been made and deleted since `GETV` ([G30](bugs/G30-the-version-of-an-absent-key.md)). No rule can mend that while the reply is 0, so that reply is withdrawn.

| Option | Why, or why not |
|---|---|
| Fail if the group has given out any version since | Built earlier, in nine lines. In a busy group a loop that reads and creates would hardly ever win. |
| Keep a tombstone for each deleted key | Unbounded, and expired keys are reclaimed at each replica's own pace. |
| 4,096 buckets with the version of the last creation; `GETV` returns the bucket's | Right, but every read of a free seat would touch a table of 32 KiB for each group, or `GETV` would need a kind of query of its own, also inside `MULTI`. |
| **The same buckets; `GETV` returns minus the group's next version** | Chosen. Reads touch nothing new. Only a creation writes to the table, and only such a test reads it. |

The test holds if the key is absent and its bucket has had no creation from that version on. It fails needlessly once in 4,096 for each creation in between: at the sale's 6,250 writes a second in a group, under 0.2% for each millisecond between the read and the write.
Two reads of one absent key may give different versions. Both are good.

**Replicas must agree.** One that replays old entries would know of creations that one with a later snapshot of d6876b1 does not. So entries now carry their level, and the table begins at the first that has one.
Versions from before then fail, as do those from before a restore or a lossy recovery. A read inside an old transaction still yields 0, since its stored reply must be the same on replay.

**Cost.** 32 KiB for each replica that has created a key, up to 40 KiB in a snapshot, and one byte in each entry.

TestTheVersionOfAnAbsentKeyFailsOnceItHasBeenWritten passes unchanged, and now also shows that the version can win. TestSale expects the new reply.

## The independent check

A model that did not write this read versions of absent keys from four real processes, through 100 kills and freezes (TestHoldsIDsAndVersionsUnderFaults).
Of 1,243 tests of a key that had been made since, and had mostly expired, none held. Of 1,320 tests of an untouched key, 2 failed needlessly.

`verdict check` did not know these versions: it took any win on one, or on `VERSION 0`, for a violation. It now allows both, and catches a win after the key has been written.
