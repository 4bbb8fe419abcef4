# orders-4. A restore through one port never succeeded on narrow or long links

**Found by** a model that tested the operator's orders.

**How it showed.** On 50 Mbit/s, the restore of 60 MB ended with `broken pipe` at every try.

**Cause.** Sixteen pieces of 2 MiB shared the link, and each had 5 s to arrive.

**Fix.** That of [orders-3](orders-3-a-call-had-five-seconds.md). The forwarding node also gives a piece the time of a restore, and not 30 s.

**Cost.** A node that freezes during such a restore is given up later.

**Tests.** TestACallTakesAsLongAsItsLinkNeeds.
