# sight-1. Plain load can make a client seem to have gone

**Found by** a model that tested the fix of [gateway-13](gateway-13-a-stall-hid-a-hang-up.md). It is a cost of that fix. **Mended** by [entry 214](../214-a-queue-is-no-evidence.md), which reads ahead and gives a proxy's connection a window. What follows is the first, partial fix.

**How it showed.** 32 runs of `redis-cli --pipe` each sent 2 MB to a proxy at once, with no fault. A quarter of the writes got `NOTAPPLIED no-leader`, and half with 48 runs. None did before the fix.
Behind a queue of 1.5 s, a node also refused `INCR` followed by `QUIT`, and a pipeline of 300 small writes over TLS.

**Cause.** Each of those connections had no reply for over 400 ms, while a hang-up could not have been seen. After `QUIT`, a node neither read nor probed.
At the proxy, each reader took 256 KiB in its turn, so a round grew with the number of loads.

**Fix.** The rule of gateway-13 stays. The node now looks where it can.

1. After `QUIT`, the reader of a connection with plain writes waits for their answers, as at any other barrier. So it still probes, and notices a hang-up.
2. With TLS, a reader that has waited for 100 ms reads up to 256 KiB ahead, and so meets the alert if there is one. All of that gets an earlier date, which would shorten a proxy's timeouts. So a proxy does it only after `QUIT`.
3. A proxy's readers that have a backlog share 1 MiB a round, down to 16 KiB each (`api/turns.go`).

**Result.** Behind a queue of 1.5 s, a node serves `INCR` and `QUIT`, and 300 writes over TLS. Those of a client that has closed, half closed or ended TLS are still refused.
These are the shares of writes that were refused, in loads of 2,000 values of 1 KB through a proxy. The three nodes, the proxy and the loads shared the cores, on a busy machine.

| Cores | Loads | d0d74786 | Before | After |
|---|---|---|---|---|
| 2 | 32 | 0 in 3 runs | 0 to 17% in 6 | 0 in 5 |
| 2 | 48 | 0 in 3 | 0 to 7% in 6 | 0 to 4% in 5 |
| 2 | 96 | 0 in 2 | 11 to 71% in 4 | 0 to 19% in 4 |
| 1 | 32 | 0 in 2 | 5 to 64% in 6 | 0 in 4 |
| 1 | 48 | 0 in 2 | 21 to 74% in 6 | 0 to 13% in 4 |
| 1 | 96 | 0 in 1 | 89 to 95% in 3 | 53 and 54% |

**Cost.** Shorter turns make smaller batches. Where neither refused a write, the loads took up to half as long again as on d0d74786, and more of the largest meet the proxy's timeout. With TLS, 96 loads on two cores had 34% refused, against 10% before (one run each).

**Part 2 first refused a stream for good,** as a model that tested it found. If every batch made the reader wait, what it had read ahead never ran out, and kept one date. After one pause of the nodes, 46 of 46 fresh writes were late.
Now it reads ahead again only once its input has had a new date, and none of 46 is. TestAStreamThatIsReadAheadGetsNewDates fails without that.

**What it left open.** A client whose window is full, and that gets no reply for 400 ms, is still refused. Eight loads of 20,000 values of 10 bytes on two cores had 74% refused, and none on d0d74786.
A proxy has no credit for a connection, so it takes in tens of thousands of such writes before the first is answered.

| Tried or argued | Result |
|---|---|
| Turns of 16 KiB for all | It spared the loads of 1 KB too, but 32 of them took 1.6 s in place of 1.3 s. |
| Turns that count commands as well as bytes | Eight loads of small values still had 48 to 82% refused. |
| Provoking an acknowledgement | Argued only. A client that has closed its sending half acknowledges too. |
| Reading a whole load ahead, or a larger buffer in the kernel | Argued only. A longer load fills that too, and what waits there uses up the proxy's timeout. |
| A longer limit | It would bring back the undone sales. |

**Tests.** TestAWriteBeforeQuitWaitsInAQueueWhileItsClientIsConnected, TestAReaderThatWaitsStillSeesItsClient and TestAProxysReadersShareARound fail without the fix. TestAReaderThatWaitsSeesItsClientLeave guards the other side, and TestQuitEndsABlockAlsoAfterAPlainWrite that part 1 does not wait for a block.
