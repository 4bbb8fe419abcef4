# steady-1. The proxy took a slow large write for an outage

**Found by** a run of all tests on a busy machine, in which TestACommandInTheGeneralFormWorksEverywhere failed.

**How it showed.** In a pipeline with values of 1 MiB, the proxy answered a plain write with `NOTAPPLIED no-leader`, though there was no election. Nothing was executed.
With syncs of 150 ms, that happened in 7 runs of 7.

**Cause.** The proxy renews leases while their group serves. When writes are slow, it sends a read as a probe.
But the probe waited for credit like any read, and one large write can have all of that. After 400 ms without service, the leases of the writes behind it ended.

**Ruled out.** Large writes had just begun to wait at their origin for the lanes. A build that logged such waits showed none in 39 runs on starved cores, of which 8 failed.
Beside it, ace6f637, which has no such wait, failed in 7 of 40, and in every run with slow disks.

**Fix.** A probe waits neither for credit nor for room in the connection's queue. With syncs of 150 ms, the unchanged test then passed 8 times of 8.

**Cost.** One small read for each group may be under way beyond the credit.

**Tests.** TestASlowDiskEndsNoLeaseBehindALargeWriteAtAProxy and TestAProbeWaitsForNeitherCreditNorAFullQueue.

## Three tests also took a quiet machine for granted

On starved cores a process can stand still for a lease, a megabyte can take as long to [reach the node](K52-a-slow-way-from-the-proxy.md), and a read can miss its 350 ms. Those refusals are documented, and remain.

- TestACommandInTheGeneralFormWorksEverywhere is about replies, and now runs with an election timeout of 2 s and no suspicion, as in [F8](F8-tests-that-failed-on-a-starved-machine.md).
- It and TestProxySplitsReadsOverSlots send their commands again if a plain write is refused as late after at least 400 ms, as TestProxyRepliesAsANodeDoes did already.
- TestListingAndChangesAtANodeAndAProxy ignored the replies to its large writes, and so could wait for a change that was refused. It now checks them, and sends them again in the same way.

Their commands and the replies that they expect are the same.
