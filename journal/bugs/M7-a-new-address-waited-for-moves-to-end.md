# M7. A node at a new address stayed cut off for as long as replicas moved

**How it showed.** A node restarted with its folder at a new address during a rebalance. It was not listed there until the map stopped changing, and its clients got `UNKNOWN`.

**Cause.** New addresses were taken only from a node with the newest map. The node asked every 1.5 s, and a moving cluster has a new map every second.

**Fix.** The condition is gone. The ID and the incarnation already show that the applicant is the listed folder, and a twin that runs is refused.
An application that arrives late can list an earlier address; the node then sees that in the next map, and applies again.
Asking again at once after each new map was rejected, since on slow links that never catches up either.

**Cost.** None that was measured. No format changes.

**Tests.** TestANodeCanChangeItsAddressWhileReplicasMove.

**Checked** by a model that did not write the fix: the test fails with the fix taken out. Three attempts to flip an address failed: a frozen process that woke after its copy had moved, two copies at new addresses at once, and a replaced folder at a new address. Each time one process stopped, and the address did not change back.
