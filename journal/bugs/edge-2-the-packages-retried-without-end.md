# edge-2. The packages retried a cancelled write without end

**Found by** a model that read the fixes to the clients and the proxy.

**How it showed.** 2,000 buyers each ran `best.lua` once, through the Python package with a timeout of 5 s. 1,585 calls took over 10.5 s, and the longest 50 s. With d0d74786 the longest took 5.2 s.

**Cause.** `write` replaced a cancelled ID, and gave each new ID the whole timeout. That was rare until [the fix of history-10](history-10-unknown-without-a-fault.md), with which the proxy cancels every write that is slow. So that fix caused this bug.

**Fix.** A write has one deadline for all its IDs, in Python and in Node. The Java example replaces no ID. The longest of the 2,000 calls now took 6.5 s.

**Test.** TestAWriteOfThePackagesEndsThoughEachOfItsIDsIsCancelled.
