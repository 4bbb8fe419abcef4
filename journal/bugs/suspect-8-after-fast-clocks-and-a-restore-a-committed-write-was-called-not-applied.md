# suspect-8. After fast clocks and a restore, a committed write was called not-applied

**Found by** a model that tried suspected losses on real processes.

**How it showed.** Clocks stepped 80 s ahead after a backup. After the restore, `CANCEL` said `not-applied` of a write that had committed, and a resend ran again.

**Cause.** A restore's fence is a date. Only `SINCE` tells such an ID from a new one, and neither the packages nor `CANCEL` had it.

**Fix.** The packages resend with `SINCE`, give its term with an unknown outcome, and take it back. `CANCEL` takes it too. A cancellation that overtook the queue dropped the term, which the new test found.

**What remains.** A bare ID, and `ONCE`. See [442](../442-since-in-the-packages.md).

**Cost.** One `LOCATE` before a package's first write to each slot.

**Test.** TestAnIDFromBeforeARestoreExpiresByItsTerm, and TestThePackagesResendWithATermFromBeforeTheFirstAttempt.

**Expected to fail:** TestAfterARestoreAnIDWithoutATermDoesNotLookNew
