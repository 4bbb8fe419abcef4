# A42. At the hard limit on memory, a large write waits for room, also in a failover

**Expected to fail:** TestALargeWriteHasAPromptVerdictAtTheHardLimit.

**Also known as** K28.

**How it showed.** While 400 connections asked a real node for large replies, another client's write of 20 KB waited for up to 7.5 s ([A13](A13-a-write-waited-for-a-burst-of-replies.md)).
The protocol describes that wait. But nothing ends it when the write's group elects a leader, so the answer can come far later than the two timeouts that are promised. It is a true verdict, or a true `NOTREADY`.
The commands behind it on its connection wait too. By reading, the same holds for a `FATE` with over 25 IDs.

**Who found it.** A model that did not write the fix of A13 saw the wait. That it breaks a promise was found in a review of the fixes.

**Cause.** The node bounds what connections hold ([A2](A2-connections-exhausted-memory.md)). It closes stalled ones only after five seconds, and a large command waits for that.
Until it has room it may not be complete, so the node knows neither its group nor whether it has `FAILFAST`.

**Why it is open.** Three ways were weighed, and none was tried. Room that is kept for writes can be filled with incomplete writes. To close stalled connections within two timeouts would close healthy clients for a brief pause.
To refuse within two timeouts gives `NOTREADY`, which is no verdict on the ID, and would refuse large commands that now take turns and succeed.

**What to do.** Send the write to another node under the same ID. By reading, the Go client does so, since its pings wait too. Commands of up to 4 KiB on other connections go on.

**Test.** TestALargeWriteHasAPromptVerdictAtTheHardLimit is expected to fail. No failover at the hard limit was run on real processes.
