# M22. A recovery that failed halfway said that nothing was changed

**How it showed.** Found by a model that did not write the change, while trying to break [S15](S15-unmounted-logs-revived-a-group.md)'s fix.
If one node refused the claim of `recover --accept-data-loss`, the error began with "nothing was changed". Other nodes may have taken the claim by then, and given up their logs for that group.

**Cause.** The source asks all nodes at once, and the message was older than what a claim now changes.

**Fix.** The error says that the group was not started again. What the recovery does is the same.

**Cost.** None, unless a script looks for the old words.

**Tests.** TestARecoveryThatFailsHalfwayDoesNotSayThatNothingWasChanged fails without the fix.

**Tested** by a model that did not write the fix: one of five real nodes got EIO as it took the claim. The error said that the group was not started again, and named that node; three others had given up their logs by then. After that node's restart a second recovery succeeded.
