# floor-1. After restarts, an old ID stays valid for longer than the manual says

**Found by** the audit's `id-window`, in one of two runs of the plan `copies`. That restarts most nodes every four seconds, and takes their disks back to old copies.

**How it showed.** Three new writes, whose IDs were 37 to 44 s older than the retention period, committed where `EXPIRED` was due. Each took effect once, and was told so.
The record suggests that their groups' floors hardly moved in the plan's 45 s, though they once served for over 3 s on end. The manual allows 2 s after each outage.

**Cause.** A replica that has just started assumes the longest outage. The floor then moves only to where it was due one hold earlier, and TestAnOldIDExpiresBetweenOutages showed that.
The count towards that step is saved only with a replica's other state, and an old copy of a disk takes it back. That this explains the rest of the lag was read, not traced.

**Fixed.** Only ten seconds of service could work off that assumption, however the outages ran. One whole hold of *unbroken* service, 2 s while the floor lags little, now frees the floor, as the manual says.
Every write that waited through the outage has had that time in which to learn its outcome. The count is not saved, since a restart ends it. The test now passes unmarked, and the audit's check is unchanged.

The first version counted a pause of the process as unbroken service, and so freed the floor too soon. Seeds 134 and 217 then showed `EXPIRED` for a write that had waited through the pause. It was never released.

Some lag must stay: a write that is resent just after an outage looks like a new one with an old ID. A floor that lags keeps more outcomes, so it never let a write run twice.

The plan `copies` went on raising this alarm, though the manual was kept. There the judge was wrong: see [journal 352](../352-old-ids-between-outages.md).
