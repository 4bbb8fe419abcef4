# N3. A reply within the limit was always refused over a gigabit link

**How it showed.** In the simulator, an `MGET` of 50 MB at a node without a replica got `REFUSED` every time, though the leader had confirmed and answered it. At 100 Mbit/s, 4 MB were enough.

**Cause.** An origin refuses a read 1.75 election timeouts after it came. The reply needed longer than that to cross the link.

**Fix.** That time now counts from the last sign that a large reply is on its way. One sign is a piece of it ([A5](A5-one-large-read-answered-many-times.md)).
The other is a short message in the control lane, with which the replica answers a copy of the read. It also covers a read that waits behind a large reply.
A batch waits for at most four different replies, so it is still refused if each is lost. And an origin does not repeat a batch that is still in its own lane.

A reply of under 64 KiB gets no such sign. If other groups' messages keep it in the lane for 1.75 timeouts, the read is still refused.

**Cost.** One more kind of message, in the peer protocol's version 11. A read behind a large reply of its group can wait for as long as that reply travels, where it was refused.

**Lost replies.** At first a lost reply of 64 KiB or more cost a timeout and a half each time. The replica said that it was on its way for a timeout after it had left, and each new reply started the read's time again.
Two losses kept a read for 2.8 timeouts, and the loss of all for 7.1. Now the replica says so only while the reply is in its lane; through a relay, for as long again, up to a timeout.
And once a reply has been lost, the read's time only stands still while the next one travels. The origin knows of the loss from pieces under a new name, or from a copy that got no sign.
The cost is that a read whose reply is lost is more often refused, and so is one whose reply needs over 1.25 timeouts after it has left the lane.

**Tests.** TestAReplyWithinTheLimitArrivesOverAGigabitLink, TestLargeRepliesArriveOverANarrowLink. TestAReadWhoseRepliesNeverArriveIsRefused and TestACutEndsTheWaitForALargeReply show that the wait ends.
TestAReadWhoseLargeReplyIsLostEndsWithinTwoTimeouts and TestAReadWaitsForLostRepliesOnlyWhileTheyTravel fail without the rules for lost replies.

**Checked** by a model that did not write the fix: its tests fail if the signs are ignored. The changed given test is stricter, since it has one try and a nearer deadline. Twelve readers of 45 MB each were all served at 100 Mbit/s, and no read was found to wait for ever.
A read can also pass two timeouts when its large reply is lost: with the size limits cut, 7 of 1,500 seeds did so. That was before the rules for lost replies.

**Tested** by a model that did not write the fix: on real processes, a reply of 8 MB crossed a link of 50 Mbit/s to a node without a replica in 1.5 s, three times of three.
When its connection was reset or its packets were dropped on the way, the read was refused 0.4 to 1.0 s later, in six runs of six. Relays were not tried.
