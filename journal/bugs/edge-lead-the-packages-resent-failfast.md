# The packages resent a write with `FAILFAST`, and told a winner that it was not applied

**Found by** a model that tested the clients, by reading. The model that mended it then showed it on real processes.

**How it showed.** Python's `write("FAILFAST", "SET", "seat", "ann", "NX")` committed, and a relay lost its reply while two of three nodes froze. The call returned `NotApplied` (`no-leader`), and the seat was Ann's.
The Node package and the Java example did the same against a mock proxy.

**Cause.** With `FAILFAST` a caller vouches that no other attempt is open or committed. The packages passed the word on, and resent the command with it.

**Fix.** They drop the word. The same run then gave `Committed`. Dropping it only from resends would not do, since a caller resumes an `Unknown` with the same call.
`TERM` is not dropped, because a caller might rely on its fence. Without `FAILFAST` the proxy refuses it.

**Cost.** Such a write waits for a leader like any other.

**Test.** TestThePackagesDoNotVouchForAWriteThatTheyResend fails in all three languages without the fix.
