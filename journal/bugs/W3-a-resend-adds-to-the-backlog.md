# W3. A resend added to the backlog

**Mended** by [credit](../95-credit.md), and at a node without a replica by [asking the leader](../122-where-the-bars-of-overload-stand.md). What follows is from before both.

**Partly mended.** The backlog itself is [F7](F7-writes-that-wait-for-admission.md).

**How it showed.** 8,000 holds waited at a node through an election, and each was sent six times. Two timeouts after the election, 19,710 of the 48,000 attempts were still open.

**Cause.** Each resend was taken and forwarded apart from the earlier attempts. So a backlog grew with every timeout of the clients.

**Fix.** A resend still waits for its turn, which keeps its connection's order. If the node has by then taken a write with the same ID and body, the resend shares that one's answer.
It uses none of the admission limit, and is not forwarded. Another body under the ID goes to the leader, and gets `IDREUSED`.
If the first attempt is withdrawn or told `unknown`, a resend takes over its proposal, and waits its own two timeouts.
A withdrawal spares the proposals before a shared one until that is decided or withdrawn too. At first it did not: a client that sent two writes again on a new connection could have the second take effect before the first.
A write is remembered only if a resend is waiting when it is taken. One that was taken earlier is forwarded once more.

A write that would have to wait is first looked up in the node's own replica, and again when it is taken. If it has committed with the same body, it is answered from there.
It has no effect left to keep in order. The replica must have rejoined and follow the latest leader, and the ID must be above the floor. Every other answer is still the leader's.

**What is left.** A resend joins the backlog of a node without a replica, and of one that has not applied the write yet. Such a node cannot tell it from a new write.
To ask the leader about every waiting write would add work just when there is too much. That has not been tried.
Transactions, sequences, `CANCEL` and `FAILFAST` writes share nothing. A resend holds its memory until it is answered.

**Cost.** A small map entry for each write with an ID and without `FAILFAST` that has to wait, and two lookups. Nothing below capacity.
A first version made a record for each such write. On a busy machine `bench faults backlog --strict` then failed in 8 runs of 12, against 2 of 11 without it, perhaps because of garbage collection.
With the present version it failed in 5 runs of 19, against 7 of 17 without it.

**Tests.** TestResendsDoNotDelayTheVerdictsOfABacklog fails without the fix. `internal/core/fate/resend_test.go` guards order, other bodies, withdrawals and `unknown`.
TestAWithdrawalDoesNotLetASharedWriteOvertakeAResend and TestRandomResendsAndWithdrawalsKeepOrderAndLeakNothing fail if a withdrawal spares nothing.
TestAResendOfACommittedWriteDoesNotWaitInABacklog fails without the lookup. TestOnlyAReplicaInTouchAnswersAResend holds its conditions.
TestAResendOfACommittedWriteDoesNotWaitAtANodeWithoutAReplica is expected to fail.

**Checked** by a model that did not write the fix: found and mended the fault in withdrawals above. Since F7, the story of 8,000 holds passed without this fix, so it now has 16,000, and fails without it.
With admission cut to one or two writes, 2,000 seeds of the simulator gave no wrong answer. In 13 of them `unknown` came late, as it does with that limit when nothing is shared.
`unknown` spares nothing, so a write that was told so can still be overtaken by a later one that a resend shares. [No order is promised](../../docs/guarantees.md) for such a write.

**Checked** again, by a model that did not write the change to withdrawals: its two tests fail without it. The story with 16,000 holds has the same check as before, and fails if nothing is shared.
No test failed if spared writes were never ended, so TestASparedWriteEndsOnceTheSharedOneIsWithdrawn was added. By reading, only proposals that were taken are spared, so the admission limit bounds the writes that stay. No fault was found.

**Tested** by a model that did not write the fix: tagged and ordinary connections overloaded five real nodes with new increments and resends, some with another body, through 38 kills, stops, pauses, resets and cuts. A build that counts coverage showed that resends were answered from the node's own replica. In 13 million replies, no ID had two answers, every counter matched its IDs, and ordinary connections kept their order. A replica that a recovery has left out was only read about, and the time that a resend takes was not measured.

**Tested** by a model that did not write the fix: only the change to the existing test was checked, by reading. It has the same load and limit as before, and is no longer expected to fail.
