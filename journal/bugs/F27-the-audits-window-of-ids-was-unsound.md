# F27. The audit's `id-window` was unsound, and `cancel-cause` nearly blind

**Found by** models that checked the audit: see [journal 203](../203-the-last-check.md#the-alarm-of-id-window). The first part is K60.

**How it showed.** With three nodes of five frozen for 90 s, the old judge called 11 true answers wrong. That fault is now the plan `long-freeze`.

**Cause.** It took the end of an unanswered call for the last moment of its effect. And it allowed a group a minute to forget an ID, though a group forgets nothing while it does not serve.

**Fix.** An open write was executed by the time at which any later write of its log was answered, or the log was read. An outage is the time in which the group committed nothing promptly.
So the minute of slack could go: an ID may be 61 s ahead where it was 120, and 21 s too old where it was 60. The same record now passes.
It has 2,343 cases where it had 2,723, since IDs that the outage had kept valid, or let become so, are none.

**`cancel-cause`** accepted any `CANCEL` of the ID as the cause, and the load ends by cancelling every ID that has not committed. A fault long after the answer counted too.
The cause must now come before the first answer that says `cancelled`. Its branches for the proxy and for the Go client's default timeout had no falsified record.

**Tests.** TestTheWindowOfIDs and TestTheCausesOfACancellation try each rule just inside and just outside its bound. In 16 runs of ten other plans, neither check raised an alarm.
