# group-1. A starting node refused a transaction that named its group

**Found by** the race detector, in ten tests of `server/api`. It was never released.

**The cause.** `REQ … GROUP g EXEC` compared `g` with the key's group before it had waited for the node to start. The number of groups was then unset, or being set.
So the client got an `ERR`, which it does not retry, in place of `NOTREADY`. Every other `EXEC` read that number too, and ignored it.

**The fix.** The comparison follows the wait, as it does for the other commands.

**Test.** TestAStartingNodeDoesNotJudgeATransactionsGroup.
