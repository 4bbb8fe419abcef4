# 121. One sync for a batch on a slow disk

**The problem.** Since [106](106-no-copy-of-a-large-batch.md), a batch of over 16 KiB is synced, and then a note of its end. With syncs of 50 ms every batch under load is that large.
A write waits for the batch before its own too, so it took 200 to 300 ms. One that a failover caught could then hardly commit within 400.

| Option | Result |
|---|---|
| Always copy | It doubles the log's bytes, which 106 removed. |
| The note beside the next batch | Argued only. A write waits for half a sync and then two, against one and two. Two batches would be under way at once. |
| **Copy if the last note took 5 ms or more, and the copy would take less at 20 MB/s; up to 1 MiB** | Built. Half a sync, and then one. |

A disk that is slow for lack of bandwidth so gets at most 20 MB/s more. The format is the same: a reader always took a copy of any length. If a large copy fails, as on a full disk, the plain note follows.

With five nodes on two cores and syncs of 50 ms, the nodes' write time fell from about 105 to 67 ms, going by the span that they named. A closed loop served 291,000 a second against 218,000, in one run each, whose builds also differed in the governor.
A loaded write still took about 200 ms there, at the higher rate.

**Tests.** TestALargeBatchIsWrittenOnce now runs on made-up time, so that a busy machine cannot make a sync seem slow. Its check is the same. TestOnASlowDiskALargeBatchIsCopiedAndItsLossNoticed is new.
