# rescue-1. The Go client cancelled a write that it had itself resent

**Found by** a model that read the code, after two confirms or releases [were refused](../../results/overload.md) in a surge to ten times capacity.
That run kept no history, and one attempt to repeat it refused none. So this path is the likely one, and is not proved. No answer was wrong.

**The cause.** A write whose home seems lost is [resent without a fence](../310-failovers-among-many-clients.md), as is one that `FATE` finds open. No question can then end it.
If its group also elects a leader, and the backlog is slow, the client cancels the write after 1.25 timeouts, so that it has a verdict.
That rule was meant for writes `WithID`. It ended these too, as `not-applied cancelled`, with nearly all of their `Timeout` left, and even if the client had made the ID.

**The fix.** If the client made the ID, the write goes on under a new one, as after a node's cancellation. A confirm or release with a fresh ID is not cancelled for its verdict, which can therefore be late.

**What remains.** A node that holds such a resend at an election can still cancel it with [its backlog](../104-a-backlog-in-time.md), and the client cannot replace an ID that its caller chose.
A resend with the same fence would be safe from that. It would have to count as a second open attempt, as in `settle/overlap.go`, and was not built.

**Tests.** TestAWriteThatWasCancelledForItsVerdictGoesOnUnderANewID and TestAConfirmIsNotCancelledForItsVerdict.
TestLostHomesAndTheClientsOwnCancellationsGiveNoWrongAnswer checks the new IDs in random orders of events, and passed 60,000 seeds.

**Proved since.** That remainder refuses a few confirms in a freeze among 470 clients. [Journal 397](../397-confirms-in-a-cancelled-backlog.md) has a design that ends it, and why it was not kept.
