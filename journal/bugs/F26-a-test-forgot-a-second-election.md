# F26. A test forgot that a second election makes a second backlog

**Found by** CI. TestClientsThatHangUpDuringAnOutageDoNotExhaustMemory then failed in 6 runs of 24.

**Cause.** It let the first write after an outage be cancelled, behind 500 MiB, and not the next. In each of the three failures whose logs were read, leaders were handed over 200 ms after the first election. A write that waits then may be cancelled too. That this one did wait then is inferred, not traced.

**Fix.** A later write may be cancelled once for each further term. That also counts a term whose election failed.
A first version ended at the first commit, and so passed by judging less. A model that checked it saw that.

**Left.** A handover in the middle of such a backlog is needless, and so is cancelling a write that is no larger than its cancellation.
