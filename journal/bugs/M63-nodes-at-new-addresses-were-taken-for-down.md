# M63. Nodes at new addresses were taken for down, and `recover` then accepted loss

**How it showed.** Suspected by a testing model, and shown by a test while [M60](M60-a-recovery-at-a-node-with-an-old-map.md) was mended. All nodes stop, and most start again with their folders at new peer addresses.
They called each other, but no group got a leader. `status` said that they were down, and `recover --accept-data-loss` started every group again from one replica, though no disk was lost.

**Cause.** A new address counted only once the placement group had listed it, and that group needed those very nodes.

**Fix.** A node that is asked to list a member's new address uses it at once, for frames and for calls, after the same check for a twin. That is only that member's own word, is kept in memory, and is not passed on.
It ends when the listing changes, when the member gives its listed address again, or when a controller is in touch and it has not been repeated for 5 s. As with a replacement, addresses matter only to liveness.

**Cost.** None measured. No format has changed.

**What is left.** If every node has moved, and `--join` has no present address, nothing can tell them where the others are. Clients are told of a new client address only once it is listed.

**Tests.** TestNodesThatChangeTheirAddressesInOneOutageFindEachOther and TestANodeIsReachedAtANewAddressAndAtItsOldOneAgain fail without the fix. The end after 5 s has no test, and TLS was not run.

**Tested** by a model that did not write the fix: on real processes under load, clusters of 5, 10 and 20 nodes came back at new or exchanged addresses within 5 s, some with TLS, and lost nothing. A replaced folder stopped, and so did a copy while its original ran at the listed address.
While a move is not listed, a copy is not refused, and a copy at the listed address makes the moved node stop; the manual forbids copies. That is mended in [M79](M79-a-copy-beside-a-moved-node.md).
**The bug remained** if all nodes moved and `--join` had only nodes outside the placement group: the others never met, and with ten nodes `recover` accepted loss, 3 times of 3.
That is mended in [M77](M77-moved-nodes-never-met.md). The loss with no present address in `--join` is open, as [M80](M80-a-recovery-at-a-node-that-is-cut-off.md).
