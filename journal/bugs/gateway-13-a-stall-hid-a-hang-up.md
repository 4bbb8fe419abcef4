# gateway-13. A stalled disk hid a hang-up, and a pipeline's `DEL`s undid sales

**Found by** a model that followed [a lead](gateway-leads-what-became-of-them.md) of the one that tested the clients and the proxy.

**How it showed.** Every sync of three nodes took 2.5 s. Ten clients each wrote a pipeline of about 1 MB of plain writes, and closed. Another sold the seats 0.8 s later. In 10 of 15 tries, up to 205 of 1,000 sales were undone. With pipelines of 50 KB, none was in two tries.

**Cause.** As in [dates-3](dates-3-a-hang-up-behind-input.md), the hang-up waits behind input in the client's machine, and only a reply draws the reset. That entry says that other long waits send replies. A stalled disk sends none.
So the leases were renewed, and when the disk returned, the waiting writes ran before the reset came.

**The first fix** had two parts, for a connection whose window is full.

1. After a wait, the reader begins no plain write until the client's machine has acknowledged a reply or reset the connection. This is the rule of [last-1](last-1-a-del-just-after-a-hang-up.md), now for every wait.
2. After a second without any reply, the writes that have begun lose their leases for good. The next waits for a new reply.

| Tried | Tries that undid sales |
|---|---|
| Part 1 alone | 3 of 6. Writes had waited at the origin, beyond the reader. |
| Also treating a full window like a half-closed client | 2 of 4. By reading, the reply that ends the stall revived the leases. |
| Ending the leases for good, but not waiting for a new reply | 6 of 18. The refusals freed credit, so more was read. |
| Both parts | 2 of 18, with the sale 0.8 s after the close. With 1.5 s, 1 of 18, and then none of 80 in a build that was to trace it. Its cause is not known: the tool that slowed the syncs may have held up a reader. |

That left a second open, and spared the unread writes of a client that had closed only its sending half. A tester then found four more ways to a late write:
[edge-1](edge-1-tls-hid-a-hang-up.md), [edge-5](edge-5-a-half-closed-unix-socket.md), [edge-6](edge-6-a-reply-revived-a-lease.md) and [edge-7](edge-7-a-heal-revived-a-lease.md). In all five, no sign of a hang-up passed for a sign of the client, or a gap was forgotten.

**The fix** is one rule in place of part 2 (`arrival/presence.go`). A client is seen while the end of its input would show, and has not. Otherwise it is seen only when it takes a reply.
After 400 ms out of sight, all that it had sent is late for good, read or not. A gap is noted before the reply that would end it is sent.

**No node can do without refusals here.** Until it sends a reply, it gets the same packets from a client that waits and from one that has gone, and RESP2 has no reply that says nothing. So it must refuse both or serve both.
Taking the writes back until the next reply is acknowledged would not do: a client that has closed only its sending half acknowledges it too.

**Cost.** A bulk load of plain writes that gets no reply for 400 ms has up to 16 MiB refused, as in a failover of that length. With TLS, so had any pipeline for which the reader waited that long without a reply. [Load alone can cause that](sight-1-plain-load-hides-a-client.md).

**Mended later,** as [doubt-1](doubt-1-unread-replies-hide-a-half-close.md). A client that has filled its own buffer with unread replies, and closes only its sending half or TLS behind a full window, looks like one that is still writing its pipeline.

**A lead, mended.** If TLS already held the next commands, a read for the lookahead gave them its own, later date (TestInputThatTLSHadAlreadyKeepsItsDate).

**Tests.** TestAHiddenHangUpEndsALeaseWithinItsBound, which was expected to fail, TestNoReplyRevivesALeaseOnceItsClientHasBeenOutOfSight, TestNoUnreadWriteIsBegunAfterAHangUpThatAStallHasHidden and TestAHiddenHangUpEndsTheLeasesOfWritesThatHaveBegun.
TestAPipelineThatIsAbandonedInAStallUndoesNoSale has the first case on real nodes. It passes with the first fix too, so the one failure above was never repeated or traced.
