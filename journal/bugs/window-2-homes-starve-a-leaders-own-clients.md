# window-2. What homes forward starves a saturated leader's own clients

**Expected to fail:** TestClientsShareASaturatedLeaderWhicheverWayTheyCome.

**Found** in the model of a fleet, while tracing [window-1](window-1-unknown-in-an-overload.md). It has not been seen on real processes.

**How it shows.** One node is the only bottleneck, and leads eight groups of forty. Four fifths of 470 clients have a home. They are served 314 calls a second each, and the others 21. The leader's queue is 690 ms.

**The cause.** A home's report follows its quickest writes, so the wait for one leader passes for a part of the way. A group leaves its home only once it has a third of that window.
The model overstates this: it charges the leader for a home's reads too, and no follower for a write.

**Not mended.** [Two designs](../301-a-floor-under-the-window.md) were measured. The floor gives such a client three times as much as it had, which is still far from a share. Groups that leave their homes share fairly, but swamp a real leader with packets.

A third would count a forwarded call in the leader's window, or in its origin's credit, and still send it through the home. It needs a floor that counts forwarded work. Otherwise a leader's stalls would throttle all of its clients, and not a fifth.
