# gateway-13. A stalled disk hid a hang-up, and a pipeline's `DEL`s undid sales

**Mended for a stall of over about a second, and open within it.**

**Found by** a model that followed [a lead](gateway-leads-what-became-of-them.md) of the one that tested the clients and the proxy.

**How it showed.** Every sync of three nodes took 2.5 s. Ten clients each wrote a pipeline of about 1 MB of plain writes, and closed. Another sold the seats 0.8 s later. In 10 of 15 tries, up to 205 of 1,000 sales were undone. With pipelines of 50 KB, none was in two tries.

**Cause.** As in [dates-3](dates-3-a-hang-up-behind-input.md), the hang-up waits behind input in the client's machine, and only a reply draws the reset. That entry says that other long waits send replies. A stalled disk sends none.
So the leases were renewed, and when the disk returned, the waiting writes ran before the reset came.

**Fix.** It has two parts, for a connection whose window is full.

1. After a wait, the reader begins no plain write until the client's machine has acknowledged a reply or reset the connection. This is the rule of [last-1](last-1-a-del-just-after-a-hang-up.md), now for every wait.
2. After a second without any reply, the writes that have begun lose their leases for good (`arrival/hidden.go`). The next waits for a new reply.

| Tried | Tries that undid sales |
|---|---|
| Part 1 alone | 3 of 6. Writes had waited at the origin, beyond the reader. |
| Also treating a full window like a half-closed client | 2 of 4. By reading, the reply that ends the stall revived the leases. |
| Ending the leases for good, but not waiting for a new reply | 6 of 18. The refusals freed credit, so more was read. |
| The fix | 2 of 18, with the sale 0.8 s after the close. With 1.5 s, 1 of 18, and then none of 80 in a build that was to trace it. Its cause is not known: the tool that slowed the syncs may have held up a reader. |

**Cost.** If a connection has over 32 KiB unread and gets no reply for a second, its plain writes that wait outside the log get `NOTREADY`, though the client may be there. Those that are unread are served.

**What remains.** Within that second, such a write can still enter the log. Until it sends a reply, a node gets the same packets from a client that waits and from one that has gone. So it must refuse both or serve both.
At 400 ms, one slow sync would refuse a part of every bulk load. Untried: taking such writes back, and submitting them again once the client has shown a sign.

**Tests.** TestNoUnreadWriteIsBegunAfterAHangUpThatAStallHasHidden and TestAHiddenHangUpEndsTheLeasesOfWritesThatHaveBegun, one for each part.

**Expected to fail:** TestAHiddenHangUpEndsALeaseWithinItsBound
