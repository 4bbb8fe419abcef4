# suspect-3. Input that flowed after a close kept leases alive

**Found by** a model that tried suspected losses on real processes.

**How it showed.** On a link of 2 Mbit/s, a client sent a `SET` of 1 MB and a `DEL`, and closed. The `DEL` ran seconds later: 9 times of 9 if it came last, and 5 of 9 if it came first and waited for a disk.

**Cause.** Each segment was dated as new input, and a reader at the end of its input took the client to be there.

**Fix.** While a command has been arriving for over a beat, only replies show the client. A close behind a command that took over a lease is a hang-up. See [entry 430](../430-late-writes-by-evidence.md), also for the close that has not arrived.

**Cost.** A write that stalls for 400 ms is refused if a slow upload follows it.

**Tests.** TestAWriteIsLateIfItComesWithACloseBehindInputThatTookLong and TestACommandThatIsStillArrivingRenewsNoEarlierLease.
