# history-12. Verdicts are late with large values pending

**Expected to fail:** TestVerdictsArePromptWithLargeValuesPendingOnTheNarrowestLinks.

**Found by** a model that checked records of clients' requests against the promises. It is also K34.

**How it showed.** The leader was paused with 100 values of 1 MiB pending, on unlimited links. In two runs, about a quarter of the verdicts were late, the last after 1,088 ms. The Go client's were in time. That is far below the 100,000 writes that the guarantees exempt.

**Partly mended,** with [history-13](history-13-late-verdicts-with-many-holds-pending.md), which has the causes and the tests.

**That alone was not enough.** On four cores the finder's script had 82 late verdicts of 233 before that fix, and 53 of 180 and 71 of 178 after it. So it gained nothing that we can show.
The late writes that we looked at had committed, up to a second after the election, and none was the Go client's. They were unread in their connections, or in line at the proxy.

**Those now have a deadline too:** see [journal 208](../208-a-deadline-in-every-queue.md). On seven busy cores, the finder's script then had 5 late verdicts in four rounds, against 277. The last came after 503 ms, against 1,803.

**What is left** there is all through the proxy. The three that we looked at were sent in the last 6 ms before the election. The proxy probably dated them after it, since it takes a client's machine to keep only 1 MiB.

**The marked test** has links of 50 Mbit/s. One value takes 170 ms there, and two are in the log before the leader knows its speed.
