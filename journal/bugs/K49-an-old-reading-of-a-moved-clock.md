# K49: fresh plain writes were cancelled after the leader's clock had been moved on

**Found by** the simulator, with seed 2020498 ([journal 205](../205-what-the-last-fresh-seeds-found.md)).

**How it showed.** With no fault left, a plain write at an idle node got a true but needless `cancelled`.

**The cause.** An origin gives each plain write a deadline by the leader's clock, of which it keeps a reading for up to 10 s. A node moves that clock on when it finds that it has missed time.
No origin heard of that until it asked again, so the deadline of its next write had passed on arrival.

**The fix.** When its clock has been moved on, a leader answers each origin's last renewal again. That answer echoes an old stamp, so it may be too old to serve as a reading. It still shows that the last one is wrong, and the origin asks anew before its next write.
No message has changed, and the released origin takes it for an answer that was slow.

Two other ways were argued, and not built. Sending the cancelled write again under a new ID could put it behind later writes of its connection. Asking for the clock before each write from idle would cost each a round trip.

**The cost.** One small message for each origin and group, each time. A write that is on its way at that moment is still cancelled, as it must be: it may have waited through the time that was missed. So is the next one if the message is lost.

**Test.** TestAPlainWriteCommitsAfterTheLeadersClockWasMovedOn. It and the seed both fail without the second answer.
