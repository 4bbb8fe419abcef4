# A130. The present leader's estimate passes for a reading of group time, and a write takes effect late

Open. It is the rest of [A115](A115-a-deposed-leaders-estimate.md), and is older than that fix.

**How it showed.** On real processes, all clocks were set back five minutes, so group time ran at half speed. All three voters were then paused for 75 s, and there was no election. A node without a replica asked the leader for the time.
It then forwarded two writes of one key, the first with an ID 60.15 s ahead. The answers were lost and the leader died. The first write took effect after the second, in three runs of three. Without the pause it got `IDAHEAD`, in two of two.
The write is applied once, and its answer and position are true. But a connection's writes must keep their order.

Those runs were made before A115's fix had its margin of 30 s. The tests show that a pause of over a minute passes that.
In a unit test, such news also lets a valid resend share an earlier copy's `IDAHEAD`, as in [A100](A100-a-fast-clock-shared-an-idahead.md).

**Who found it.** A model that did not write the change, while trying to break A115's fix on real processes.

**Cause.** The time in a leader's status is its estimate, which runs at full speed from its last entry. At half speed, the next entry bears an earlier time. The origin takes that status for a time that the group has reached, and so does not ask about the write before it proposes it again.

**Left to try.** A node without a replica could ask about all its writes after each election. That cures the first test, and costs a round trip in each failover. Nothing else was run with it. Or a status could carry the applied time too, which changes the protocol.

**What to do.** Keep the clocks right, those of the gateways too.

**Tests.** TestAWriteThatWasAheadIsNotProposedAgainAfterNewsFromALeaderThatWasPaused and TestAResendDoesNotShareAnIDAHEADAfterALeadersEstimate are expected to fail.

**Ended:** no write is forwarded while its ID may be ahead; see [entry 80](../80-forward-only-valid-ids.md).
