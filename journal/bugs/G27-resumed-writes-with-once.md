# G27. Resumed writes with `Once` were all sent to a node that had no leader

**How it showed.** A model that did not write the fix of G25 found it while trying to break that, on a simulated clock. Every node had failed a group, and 1,000 writes with both `WithID` and `Once` were started. All were sent at once, where they can fill a connection that other groups need too (W4). Before G25 that happened only if the client's cursor was at a node that answered.

**Cause.** A write with `Once` is sent even to a node that has failed, to get its refusal. But no node may refuse a resumed write.

**Fix.** Only a write of which no attempt can be open is sent for that reason. A resumed one waits in the client, as it does without `Once`.

**Cost.** None known.

**Tests.** TestResumedWritesWithOnceStayInTheClientThoughAllHaveFailed.

**Tested** by a model that did not write the fix: on real nodes, 1,000 resumed writes, half of them with `Once`, were started while their group had no majority. In six runs each committed once when it returned. Where they waited was not measured; that was only read.
