# caught-1. A busy proxy stopped cancelling

**Found by** a model that tested the fix of [sale-2](sale-2-unknown-behind-many-scripts.md), which caused it.

**How it showed.** With no fault, a proxy that served over 50,000 requests a second said `unknown` to 530 of 1,200 slow writes. An idle one said it to none.

**The cause.** A busy proxy, or a Go client that uses `Poll`, reads and writes its connections from one loop. The new connection for cancellations left itself to that loop, which did not know of it.

**The fix.** That connection keeps its own goroutines. The loop could have visited it instead, but a cancellation should not wait for a busy loop's round.

**The cost.** None.

**Test.** TestTheConnectionForCancellationsIsNotLeftToPollsThatPassItBy.
