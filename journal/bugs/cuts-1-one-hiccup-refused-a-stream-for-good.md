# cuts-1. After one hiccup, the proxy refused a library's steady stream for good

**Found by** a model that tested the last fix of [gateway-5](gateway-5-a-pipelines-timeouts-added-up.md), which caused it.

**How it showed.** A shared connection sent 40 KB of plain writes every 15 ms. After the proxy had been frozen for half a second, it served none of them for as long as they came.

**Cause.** An old burst stays open if more input follows within 40 ms, since the client's process may have been blocked. A steady stream always meets that, and a library's burst no longer got younger.

**Fix.** Those waits have a budget of 200 ms for each burst. A client with a backlog refills the socket at once. One that keeps the reader waiting sends at its own pace.
That ended the finder's case. But a stream that always has a backlog was still refused, with no hiccup at all. So the rule for libraries was taken back. The budget stays, since Unix sockets have the same wait.

**Test.** TestASteadyStreamGetsNewDatesAfterOneDelay fails without the fix.
