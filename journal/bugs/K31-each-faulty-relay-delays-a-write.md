# K31. Each relay that drops large packets delays a write

**Expected to fail:** TestALongBacklogBehindStuckLanesIsCancelledInTime.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** Links pass probes, and drop larger packets. Each such relay costs a write up to four election timeouts. It is what [N21](N21-two-bad-relays-took-all-turns.md) left.

**Cause.** Relays are chosen by small probes. Only an overdue write shows that one is faulty, so they are tried in turn.

**Fix, for verdicts.** If a backlog is due and nothing has come from the new leader through a data lane for a timeout, the origin cancels it through the control lane. It used to do that only after 16 timeouts.
It cancels eight writes at a time, so that they fit a small packet. TestVerdictsArePromptThoughRelaysDropLargePackets fails without that.

**Cost.** Such a write is refused, where it would have committed a second later.

**Fix, for the relays.** Once a relay has failed, the origin sends a copy of its next forward through every other follower (`origin/scout.go`). The leader takes each write once, and the origin keeps to the way by which the receipt comes.
So the number of faulty relays no longer matters. TestAWriteSoonFindsTheRelayThatCarriesIt has lost its mark. It and TestFaultyRelaysDelayOnlyTheFirstWrite fail without the fix.

That costs a copy of one forward for each follower, at most once in two timeouts. A copy can jam a faulty relay's own lane, so none is sent while the first relay works.

**Fix, for a backlog.** The next eight cancellations go as soon as the leader has answered the last, and not at the next tick. In the simulator, with round trips of about 3 ms:

| Pace | 300 writes |
|---|---|
| Eight in a tick | The last verdict comes after 1,083 ms. |
| The next eight once the last are decided | 682 ms. Most questions come before their cancellations have committed, and the run then halts. |
| **Cancellations go ahead of the questions** | 402 ms |

TestABacklogBehindStuckLanesIsCancelledInTime has 200 writes, and fails without the fix. No message changed for either fix.

**What is left.** A longer backlog is still cancelled too slowly, which the marked test shows. A larger batch would jam the control lane too.
And if only the leader's large answers are dropped, the relays are still tried in turn.
