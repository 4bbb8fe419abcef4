# gateway-5. A pipeline's timeouts added up, and go-redis ran it twice

**Mended.** The two designs below are gone, with their tests. The resend is now refused instead of the tail: see [entry 214](../214-a-queue-is-no-evidence.md).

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

**What remained.** A pipeline of several MiB that is served steadily could outlast a library's timeout. The library's resend is then a new write, as in [history-16](history-16-the-guide-let-libraries-resend.md).

We built a fix: on a connection that had sent `HELLO` and a plain write, a burst had one timeout however long it was. It refused such tails, and was [taken back](cuts-1-one-hiccup-refused-a-stream-for-good.md).
A shared connection with 8,000 commands in flight also never lets its socket run empty. After 2.5 s, a healthy cluster refused all of its commands for good, though none was older than 0.3 s.

**The second design.** We had argued that no rule can serve both, since they send the same bytes at the same times. But that holds only while both get replies. Without replies, the stream stops and the pipeline goes on.
So a library's input has one date while it comes faster than it is read (`arrival/flood.go`). Once that is over 1 MiB and 400 ms, the proxy holds its replies and reads ahead, up to 16 MiB, until 40 ms pass in silence (`api/lull.go`). Only what follows gets a new date.

These are go-redis's defaults, with holds between two-slot `MGET`s, in one run each on four shared cores:

| Pipeline | Before | After |
|---|---|---|
| 4 MB, over TCP and a Unix socket | 4.0 and 4.9 s | 3.3 and 3.3 s |
| 40 MB | timed out and was resent for 20 s | 4.0 and 4.4 s, and ran once |

**Its cost.** A stream that always has a backlog pauses for 40 ms in every 400 or more. Its commands can count as twice as old as they are. One with 4 MB in flight and replies after about a second had no refusal in three runs.

**What is open.** A library without a greeting looks like `redis-cli --pipe`, whose bulk loads must be served. And refusing takes time too, so a still larger pipeline, or one on a slow link, can outlast any timeout.
A sender that stands still makes a lull, so the rest gets a new timeout (sluice-2): frozen for a second within 250 MB, go-redis ran it twice in two runs of two.

**Tests.** TestEveryPieceOfAPipelineIsTimedFromWhenItCame. For the ledger, TestInputThatWaitsUnreadIsTimedFromItsOwnArrival and TestABulkLoadIsTimedFromWhenItsLastMegabyteBegan.
TestADelayCoversWaitsThatOverlap went with its mechanism; TestAPipelinesTimeoutsDoNotAddUpInAProxy keeps its scenario.

For the second design, TestALibrarysPipelineHasOneTimeoutHoweverLongItIs, which was expected to fail, and TestASteadyStreamWithABacklogIsNoPipeline.
