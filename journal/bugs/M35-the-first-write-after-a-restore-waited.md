# M35. After a restore or a lossy recovery, the first write without an ID waited

**How it showed.** The manual said that such writes work at once. The first `SET` after `restore` was silent for 1.1 s, and for 5.9 s with an election timeout of 5 s.

**Who found it.** A testing model, on real processes.

**Cause.** A node must date the write above the fence, 61 s ahead, and at most 60 s less an election timeout ahead.

**Fix.** Both commands wait out that second and that timeout before they return. To lower the fence instead could let a lost write be executed again.

**Cost.** They take that much longer. The time until the first write is the same: one that is sent before the command returns still waits.

**Tests.** TestARestoreReturnsOnceWritesWithoutIDsWork and TestALossyRecoveryReturnsOnceWritesWithoutIDsWork fail without the fix.

**Not checked.** A recovery of a group whose time is ahead of the clocks. That time runs at half speed, so its first write may still wait as long again.

**Tested** by a model that did not write the fix: on real nodes with an election timeout of 2 s, the first plain write took 2 ms at most, after one restore and after one lossy recovery. A group whose time is ahead was not tried.
