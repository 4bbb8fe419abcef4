# A42. At the hard limit on memory, a large write waits for room, also in a failover

**Also known as** K28.

**How it showed.** While 400 connections asked a real node for large replies, another client's write of 20 KB waited for up to 7.5 s ([A13](A13-a-write-waited-for-a-burst-of-replies.md)).
Nothing ended that wait when the write's group elected a leader, so the answer could come far later than the two timeouts that are promised. It is a true verdict, or a true `NOTREADY`.
The commands behind it on its connection wait too. By reading, the same holds for a `FATE` with over 25 IDs.

**Who found it.** A model that did not write the fix of A13 saw the wait. That it breaks a promise was found in a review of the fixes.

**Cause.** The node bounds what connections hold ([A2](A2-connections-exhausted-memory.md)). It closes stalled ones only after five seconds, and a large command waits for that.
Until it has room it may not be complete, so the node knows neither its group nor whether it has `FAILFAST`.

**Fix.** A wait for room ends one election timeout after the node hears of an election, at the next look, which is within 100 ms (`seekInTime`). The command gets `NOTREADY`, and so do the large ones behind it. A committed write whose reply has no room gets `COMMITTED`.
The group of an unread command is not known, so any group's election counts. `NOTREADY` is true of this attempt. `CANCEL` is small, needs no room, and gives the verdict on the ID.

| Not chosen | Why |
|---|---|
| Keep room for writes | Incomplete writes can fill it. |
| Close stalled connections within two timeouts | That closes healthy clients for a brief pause. |
| Always refuse within two timeouts | Large commands that take turns with no fault would fail. |
| Cancel the ID from the command's first bytes | The key of a script or transaction can lie beyond them. |

**Cost.** At the hard limit, each election refuses the large commands that are waiting, also those of other groups.

**Test.** TestALargeWriteHasAPromptVerdictAtTheHardLimit was expected to fail. It timed the answer, which a loaded machine would upset. It now sets the ordinary wait beyond the test's end, so only the election can bring the answer, checks the deadline that the node has set against the two timeouts, and demands the verdict from `CANCEL`. It fails without the fix.
A model that did not write the fix ran a failover at the hard limit on real processes. All were answered 0.4 s after the kill, against 6.6 s before.
