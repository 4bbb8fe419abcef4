# gateway-5. A pipeline's timeouts added up, and go-redis ran it twice

**Mended for pipelines of up to 1 MiB.**

**Found by** a model that tested the clients and the proxy of d0d74786.

**How it showed.** With some groups down, a pipeline of 2,000 holds and 20 `MGET`s took 7.6 s at the proxy. go-redis resent it after 5 s, and up to 2,351 winners were told that they had lost.

**Cause.** Four mechanisms gave a command a later date than its arrival: a short read began a new "pipeline" (`delay`), each group that was not yet marked as failing kept a tenth of the timeout (`spent`),
a line that moved began anew (`moved`), and so did the fetch of a transcript. [Journal 202](../202-power-cuts-that-reach-the-drive.md) had chosen that over counting from arrival, for the sake of bulk loads.

**Fix.** All four are gone. A command has one date, from `arrival`, and its batch must end one timeout later.
A batch that begins at all gets a sixteenth of the timeout, so that a healthy group's write does not end as `UNKNOWN`, and may begin a sixteenth late, so that a command behind one dead `MGET` is still served.
The tester's slowest pipeline now took 2.67 s, and none ran twice.

The hard part is the date of input that the client's machine has had to keep, because the proxy was not reading.

| Date | Why, or why not |
|---|---|
| The lease's: that of the whole burst, moved on after each 8 MiB | A bulk load would seem up to 16 MiB old, and be refused by a healthy cluster. A command on a shared connection would be as old as the `MGET` before it. Argued. |
| Arrival in the proxy's kernel | The first window is 64 KiB, so the rest of a pipeline would get a second timeout. Argued. |
| **A ledger of offsets and times** | Chosen. While the reader waits, it looks every 100 ms at how much has come. Below 32 KiB that is all that was sent. Above, it adds 1 MiB, or Linux's largest send buffer of 4 MiB once it has stood still for a second. |

The proxy's receive buffer is now fixed, since Linux may grow it to 32 MiB, and the timeout runs there. On a Unix socket the client's process keeps the rest, so the reader gives it 40 ms before an old, large burst counts as ended.

**Cost.** The tail of a pipeline that takes over 2.5 s is refused, even with no fault. Bulk loads were not: with three nodes, the proxy and `redis-cli --pipe` on four cores and a tmpfs, one run each, none had an error.

| Load | d0d74786 | Now |
|---|--:|--:|
| 700,000 `SET`s over all slots | 2.8 s | 2.5 s |
| 1,000,000 `INCR`s of one key | 3.4 s | 3.6 s |
| 25,000 `SET`s of 4 KB | 1.3 s | 0.9 s |

**What remains.** A pipeline of several MiB that is served steadily can outlast a library's timeout. The library's resend is then a new write, as in [history-16](history-16-the-guide-let-libraries-resend.md).

We built a fix: on a connection that had sent `HELLO` and a plain write, a burst had one timeout however long it was. It refused such tails, and was [taken back](cuts-1-one-hiccup-refused-a-stream-for-good.md).
A shared connection with 8,000 commands in flight also never lets its socket run empty. After 2.5 s, a healthy cluster refused all of its commands for good, though none was older than 0.3 s.

**Why no rule can serve both.** The two clients send the same bytes at the same times. They differ only in whether they read the replies, and TCP hides that until the client's buffer is full, which takes about 25,000 `OK`s.
Nor does a server know its client's timeout. Refusing once that buffer is seen to be full would catch pipelines of small commands, and was not tried.

**Tests.** TestEveryPieceOfAPipelineIsTimedFromWhenItCame. For the ledger, TestInputThatWaitsUnreadIsTimedFromItsOwnArrival and TestABulkLoadIsTimedFromWhenItsLastMegabyteBegan.
TestADelayCoversWaitsThatOverlap went with its mechanism; TestAPipelinesTimeoutsDoNotAddUpInAProxy keeps its scenario.

**Expected to fail:** TestALibrarysPipelineHasOneTimeoutHoweverLongItIs
