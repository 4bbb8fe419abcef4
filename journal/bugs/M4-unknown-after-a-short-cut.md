# M4. A connected node said `unknown` after a cut of under two election timeouts

**How it showed.** A node held no replica of a group, and had had no request for it lately. It was cut off for 1.6 to 2 timeouts. Most of a timeout after the heal, a write for that group got `unknown` at once, and was never sent.

**Cause.** The node ended its search for the group as soon as its neighbours answered pings, though no probe had been answered. The next timeout still counted as searching in vain, so the node took itself for cut off after the heal.

**Fix.** A search that has begun goes on until it is answered, or the group is dormant. [F6](F6-unknown-just-after-a-heal.md) mends the wider case for writes.

**Cost.** In a cluster of up to 16 nodes, a node that has begun to search for a dead group probes it three times a timeout for as long as it is dead.

**Tests.** TestAShortCutThatHasHealedCausesNoUnknown, TestAShortCutThatHasHealedCausesNoRefusal.

**Checked** by a model that did not write the fix: without it TestAShortCutThatHasHealedCausesNoRefusal fails; F6's wait now hides the other test's `unknown`.
On real processes, among them nodes without a replica, no write that was sent after a heal got `unknown`: see [F6](F6-unknown-just-after-a-heal.md).
