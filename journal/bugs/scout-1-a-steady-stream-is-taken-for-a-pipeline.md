# scout-1. The proxy takes a library's steady stream for one pipeline

**Mended** by [entry 214](../214-a-queue-is-no-evidence.md), which removed the guess. An earlier fix was built, and taken back because it ran writes twice.

**Found by** a model that tested the second fix of [gateway-5](gateway-5-a-pipelines-timeouts-added-up.md), which caused it.

**How it showed.** A client sent `HELLO`, writes at its own pace, and a read of two slots every 10 ms.
At 30 MB/s with no fault, its replies stopped for half of each second, and in two runs of three 45% of its writes were refused. At 2 MB/s, a pause of the nodes for 1.5 s brought 1.6 s more of silence and refusals.
Over 16 MiB in flight is [scout-2](scout-2-a-stream-with-a-huge-backlog.md).

**Cause.** `readToLull` holds back replies to see whether the input stops, and a stream with its own pace does not. Its flood ends only once the reader has waited for half of the flood's age.
So the time in which the reader was busy must be made up for by as much silence.

**What was tried.** We sampled the sender's pace, as the bytes that came while the reader waited for 40 ms and a sixteenth of the flood's age. From that we estimated how long the whole flood had taken to send.
That cut the silence after the pause to 0.4 s. Two models tested the versions, with go-redis's defaults for the pipelines.

| The flood ends if that is | The stream of 30 MB/s | A pipeline |
|---|---|---|
| half of its age (681da534) | no gap or refusal in 6 runs | 120 MB at 400 Mbit/s ran twice in 1 of 3 |
| three quarters (c9567b99) | gaps in 6 of 6 and refusals in 2, on busy cores (sluice-3) | 250 MB ran twice in 7 of 8, if its link fell to 30 Mbit/s for a second (sluice-1) |
| three quarters to four thirds (20d71ada) | gaps in 7 of 11 | with a fall to 100 to 180 Mbit/s, it ran twice in 13 of 18, and in 6 of 11 for the other model; before any sample, in 0 of 12 and 1 of 11 |
| the same, unless it has once filled the lookahead | refusals in 3 of 7 | not run with those falls |

**Why it was taken back.** While a pipeline's link carries only as much as the proxy serves, it sends the same bytes at the same times as a stream. Any shorter look therefore lets a shorter dip give it a second timeout.
The stream's refusals are true, which is better than a write that runs twice.

**Tests.** TestAPipelineThatComesFasterThanItWasServedStaysAFlood fails with the first version, and TestADipOfItsLinkDoesNotEndAFloodAtOnce with the third.

**Changed test.** TestASteadyStreamWithABacklogIsNoPipeline ran for 5 s at a proxy whose timeout was a minute, so it could not fail. That is now 2.5 s.
