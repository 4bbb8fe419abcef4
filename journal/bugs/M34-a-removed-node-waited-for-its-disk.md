# M34. A removed node whose disk had stalled did not stop

**How it showed.** A node's syncs stalled, and it was drained and removed. 75 s later it still ran and served clients. Its answers were true.

**Who found it.** A testing model, on real processes.

**Cause.** The node stopped only after it had saved the map that removes it.

**Fix.** It waits for that save for 2 s at most. If the kernel holds a thread in the sync, the process cannot end, but its ports are closed.

**Cost.** A node that stopped without the save learns of its removal again from its peers, if it is started again.

**Test.** TestARemovedNodeStopsThoughItsDiskHasStalled, on real nodes, fails without the fix.
In the first case the ports are now closed within 10 s. The process stays, since the tracer that delays its syncs holds its threads.

**Tested** by a model that did not write the fix: in the first case, on real nodes, the ports were closed when looked at 10 s after the removal. The process could not end, since its sync was still held. A replaced node with a stalled disk was only read.
