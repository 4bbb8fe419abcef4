# N1. Groups that all needed one lagging node never served again

**How it showed.** One node of three had missed enough to need snapshots, and then another died. At 100 Mbit/s its snapshots started over without end.
It lacked 192 MiB, was sent 576, and none of 32 groups served.

**Cause.** A fetch that its group needs waits for no turn, and has 16 chunks in flight. Together they offered the bulk lane many times what it holds, and offered it all again every two timeouts.
Most was dropped. A receiver that heard nothing for three timeouts threw away what it had.

**Fix.** Transfers go by the lane's backlog ([N2](N2-copies-in-a-narrow-lane.md)).

- A source holds its next chunk while 8 MiB wait in the lane. A transfer that has nothing on its way may go up to 16 MiB.
- It repeats no chunk until two timeouts after the last has left the lane, and repeated chunks wait for room too.
- Meanwhile it tells the receiver, in the control lane, that the chunks are only waiting.

Giving urgent fetches three turns of their own would also do on a narrow link. But then a group that lacks a few entries could wait for three whole snapshots, also on a fast link.

**Cost.** One more kind of message, in the peer protocol's version 11, and a system call for each chunk. All urgent transfers between two nodes now have 8 to 16 MiB in flight together.

**Tests.** TestGroupsThatAllNeedALaggingNodeCatchUpAtTheSpeedOfTheLink, at 100 Mbit/s and at 8 Gbit/s. On real processes, TestGroupsThatAllNeedALaggingNodeServeAgainOverANarrowLink: all groups serve after 16 s, and 192 MiB are sent.

**Checked** by a model that did not write the fix: both tests fail without the backlog. On real processes no group served after 576 MiB. With it, the simulator's test also passes at 20 and at 4 Mbit/s, and 1,200 seeds pass with the lane's limit cut to 1,500 bytes.
