# scout-1. The proxy took a library's steady stream for one pipeline

**Mended for a stream that the proxy keeps up with.**

**Found by** a model that tested the second fix of [gateway-5](gateway-5-a-pipelines-timeouts-added-up.md), which caused it.

**How it showed.** A client sent `HELLO`, writes at its own pace, and a read of two slots every 10 ms.
At 30 MB/s with no fault, its replies stopped for half of each second, and in two runs of three 45% of its writes were refused. At 2 MB/s, a pause of the nodes for 1.5 s brought 1.6 s more of silence and refusals.

**Cause.** `readToLull` holds back replies to see whether the input stops, and a stream with its own pace does not. Its flood ended only once the reader had waited for half of the flood's age.
So the time in which the reader was busy counted as proof of a fast sender, and had to be made up for by as much silence.

**Fix.** A flood also ends if its sender needs three quarters of the time just to send it. That is estimated from a sample of its pace: the bytes that came while the reader waited for 40 ms and a sixteenth of the flood's age.

The first version asked for only half of the time. A pipeline of 117 MB on a link of 400 Mbit/s then passed for a stream at times, and took up to 4.7 s, near go-redis's resend. It now takes 4.2 to 4.4 s, and took 4.3 s before.

**That ran a pipeline twice** (sluice-1, found by a model that tested it). A link fell from 2 Gbit/s to 30 Mbit/s for a second, within 250 MB from go-redis. One slow sample then stood for all of it, and 7 of 8 ran twice, against 1 of 8 before.
So a sample is not believed if at its pace the flood could not have come in four thirds of its age. With dips to 30 to 400 Mbit/s, all of 13 then ran once.

We also tried to believe no sample once a flood had filled the lookahead. That ran no fewer twice, and brought the stream's refusals back in 3 runs of 7.

A simpler rule would end the flood after any such wait. It was not built: a pipeline on a link of 1 Gbit/s makes the reader wait too, and would get a new timeout each time.

| Load, on four shared cores | Before | After |
|---|---|---|
| 30 MB/s, no fault | three gaps of about 0.5 s in each of two runs | no refusal in 11 runs, and gaps of 0.3 to 0.5 s in the 7 that were slowest |
| 2 MB/s, nodes paused for 1.5 s | 1.6 s more of silence, 6,371 refusals | 0.4 s more, about 3,600 |
| go-redis's pipelines of 10 to 500 MB, over TCP and a Unix socket | all 16 ran once, in 2.7 to 3.9 s | the same, with the first version |

**Cost.** A stream that keeps its reader busy still pauses for a sample or two, and a write that comes in a pause is timed from the flood's start. Over 16 MiB in flight is [scout-2](scout-2-a-stream-with-a-huge-backlog.md).

**What is open.** A stream that has fallen behind its own pace looks like a pipeline until it has made that up, or has filled the lookahead.
On busier cores, the model that tested the fix saw gaps at 30 MB/s in 6 runs of 6 once it asked for three quarters, and refusals in 2 (sluice-3). Before the fix all 6 had both, and with the first version none.
We kept three quarters, since these refusals are true, and half of the time gave pipelines new dates.

**Tests.** TestAStreamWithItsOwnPaceSoonEndsItsFlood fails without the fix. TestAPipelineThatComesFasterThanItWasServedStaysAFlood holds the other side, and TestADipOfItsLinkDoesNotEndAFloodAtOnce fails with sluice-1.

**Changed test.** TestASteadyStreamWithABacklogIsNoPipeline ran for 5 s at a proxy whose timeout was a minute, so it could not fail. That is now 2.5 s.

**Expected to fail:** TestAStreamThatWasHeldUpSoonEndsItsFlood
