# 542. A new leader takes the backlog

**This was taken out again,** and is in [a patch](patches/542-the-backlog.patch). It broke TestTheNodesTotalHoldsWhateverAClientClaims, since after any election a client could pass the node's total, and it had made the last hold no sooner.
The runs on machines of [499](499-where-the-time-goes-after.md) and the current figures had it.

## The problem

A leader died with 20,000 holds pending, from 48 fresh clients. On limited links the last took 1.2 to 1.5 s, and 224 were refused ([515](515-one-home-whatever-happens.md)).
A node's total is 16,384 and what it has lately served in 400 ms. The burst costs 80,000. A trace showed 12,000 sheds in 300 ms, and then windows of under 100 beside backlogs of over 1,000.

## The change

For two timeouts after a group's election, a node takes the `FAILFAST` writes that it would shed, if their client keeps a window. They share the bound of 262,144 that [208](208-a-deadline-in-every-queue.md) gave unread writes.
A node that had a queue of half a timeout at the election, or was overloaded in the 2 s before, sheds as before. The test is TestANewLeaderTakesABacklogBeyondItsTotalUnlessItWasBusy.

The refusals came from the rule for a call that is shed for long, which [540](540-a-shortage-is-waited-out.md) has changed.

## Measured

`bench faults pending-sale --groups 22 --rate 40000 --clients 94 --node-packets 14000 --zone-round-trip 4ms` ran on six cores of a very busy machine.
No hold was refused in 14 bursts. In the two that were traced with the change, the bursts' clients saw 37 sheds, and nine tenths of the holds were served in 300 and 500 ms.

**The last hold was no sooner:** 0.9 to 1.7 s, and once 3.7, against 0.9 to 1.5 without it. The 48 clients share one process there, and took up to 200 ms just to send.

## What stands in the way

The last holds are those of a few clients, and were never sent in time.

- The window that a client gives a new leader fades in 50 ms, and is not given if that node reports a queue.
- The new leader is quiet while it works through the burst. Some clients call it silent, and move what they hold to a follower. Their window there begins at one to four holds, and doubles in rounds of 50 to 130 ms.

Sending all that an outage had held up at the news, past the window, was tried. The last took 1.1 to 1.4 s, and two tests of a write's turn failed, so it was dropped.
It was a function of ten lines in `trustNewLeader`, and is in [the patch](patches/542-send-at-the-news.patch).
