# 214. A queue is no evidence

A plain write holds a lease, so that it cannot run long after its client has given up. Each fix of a late write added a guess at what a client is, and each guess refused more clients that were only waiting.

**The rule now:** refuse on evidence of a hang-up or a fault. Where the evidence is hidden, look for it.

## The problem

A model that tested 1b9dac7c sent 18 loads from redis-cli, redis-benchmark, redis-py, ioredis and go-redis, at their defaults and with no fault. Three nodes, the proxy and the clients shared three or four busy cores.

| Loads with errors | Valkey 9 | d0d74786 | 1b9dac7c | Now |
|---|--:|--:|--:|--:|
| Through the proxy | | 6 of 18 | 10 of 18 | 1 of 18 |
| Directly | 0 of 18 | 1 of 18 | 3 of 18 | 1 of 18 |

One go-redis pipeline of 400,000 `INCR`s lost 31 and 53% of its writes, and a pipeline of slow scripts at a node 95 and 97%. Many refusals said `no-leader` while every group had one. In a load of 800,000 small writes, a healthy proxy said `UNKNOWN` up to 12,203 times; now it serves them all in 2.8 s.

The load that still has errors is 9 s of scripts from go-redis, which gives up after 5 s and resends. 50 and 66% of that copy got `COPYREFUSED`, the rest ran, and none ran twice. Only [`ONCE`](215-once.md) can give such a copy its replies.

There were two causes. A client whose input fills TCP's window could have hung up unseen, so 400 ms without a reply ended its leases ([sight-1](bugs/sight-1-plain-load-hides-a-client.md), [doubt-1](bugs/doubt-1-unread-replies-hide-a-half-close.md)).
And the proxy took in 64 MiB of commands, timed each from its arrival, and refused what it had no time for ([gateway-5](bugs/gateway-5-a-pipelines-timeouts-added-up.md), [scout-1](bugs/scout-1-a-steady-stream-is-taken-for-a-pipeline.md), [scout-2](bugs/scout-2-a-stream-with-a-huge-backlog.md)).

## What no server can do

That model also counted the sales that a late `DEL` undoes, of 40.

| The client gives up, and | Valkey | etcd 3.4 | 1b9dac7c: node, proxy |
|---|--:|--:|--:|
| hangs up in a cut of 0.7 s | 40 | 12 | 0, 1 |
| stays, in that cut | 40 | 40 | 36, 37 |
| hangs up in a cut of 3 s | 40 | 12 | 0, 0 |
| stays, in that cut | 40 | 40 | 0, 0 |
| hangs up behind a blocked command | 0 | | 0, 0 |
| stays behind it, with no fault | 40 | | 40, 40 |

1. A client that gives up and stays connected sends the same packets as one that waits. If the one is served, so is the other.
2. A hang-up behind more input than the server will hold looks like a blocked writer, until a reply is sent.
3. A resend has the bytes of a new request. The first copy's reply could acknowledge a write that never ran, so recognising it can only refuse.

So these cases have left the known issues for the fault model. Two promises are withdrawn: that the proxy times a command from its earliest possible arrival, and that a healthy cluster refuses a slow pipeline's tail.

## The design

| Part | What it does | What it gained in the prototype |
|---|---|---|
| Look (`front.Lookahead`) | If a client has been out of sight for 50 ms, its reader takes input until the end of that would show, up to 32 MiB. Each chunk keeps its own date. | Alone, it ended the refusals at a node, and none at the proxy. |
| Window (`front.Window`) | A proxy's connection may have outstanding what it was served in half an election timeout and one round. A timeout starts when its command begins. | With the look, it ended the refusals at the proxy. |
| Delay (`front.Delay`) | Time that a connection loses to a group that does not serve counts for all that waited meanwhile. | It keeps gateway-5 mended. |
| Repeats (`front.Repeats`) | Two bytes of hash are kept for each write of a pipeline. If that is abandoned after a second, what repeats it from the same host is refused. | go-redis had its answers after one resend. Without it, it sent four copies and failed after 20 s. |

The ledger of arrivals, the flood, the lull, the readers' turns and the proxy's fixed receive buffer are gone.

### What failed, or was changed from the prototype

- Reading ahead only while the reader waits lost 61% of one go-redis pipeline. A busy reader must look too.
- A window that is freed out of order left 0.1 to 3% of slow scripts to time out.
- The time since a group last answered is a false sign of trouble, since an idle group's is long. It cost up to 77%. The leases' contact is the sign now.
- **Our first delay counted only waits of over 200 ms.** In an outage each further command then got its grace of 125 ms for nothing, and the ninth was served after its timeout. TestEveryPieceOfAPipelineIsTimedFromWhenItCame caught that. The threshold is now on the group's silence.
- The prototype opened the window after 200 ms of trouble, and dated the backlog from then. A short failover would have let in more than can be served in time. The window now opens after a whole lease, and only lost time counts (argued).
- Its span was a fixed 100 ms, in which a credit cannot grow behind slow disks. The span now adds the connection's fastest round. Scripts have a window of their own, or credit that quick writes had earned would let in seconds of them.
- It left `REQ` unpaced. Now only `FAILFAST`, cancellations, and writes whose verdicts an election has made due pass the window.
- It waited 400 ms whenever a live connection had begun with the same write. Now a possible copy waits only until the other client has been seen. No greeting is needed either.
- A client whose machine is full of replies counts as there, since its close would be a reset. The look finds its half-close, unless that is over 32 MiB away. So go-redis may write 100 MB before it reads.
  We first allowed that only once the lookahead was full. Under the race detector a reader could then chase its sender for 400 ms, and a pipeline of 30 MB was refused in some runs, and in both of the first two.

Sending replies so that libraries do not time out cannot help: go-redis timed out at 5 s while they flowed. Probing with a withheld byte fails before the first reply (argued).

### Costs

- Loads that were refused now take their whole time: 10 s in place of 2 for the slow scripts. The others took about as long, in few and noisy runs.
- A connection with a backlog may hold 32 MiB more, while memory is plentiful.
- Short cuts are missed as before. With a hang-up in a cut of 0.7 s, 12 of 320 sales were undone at a node, and 6 of 320 at 1b9dac7c. Single runs of 40 had up to 8 and 3.
- Repeats is still a guess. It refuses a new pipeline that equals an abandoned one, for up to 10 s. It misses one whose sender paused at its very start until all was answered, and any that goes to another process.

## True reasons

A refused write whose lease has ended now says `late`, and nodes count it so. The outcome itself is unchanged, since the log knows only of a cancellation. We first changed that too, and the simulator's comparison with the log rightly failed.
Package `refusal` has one table of the codes. The manual's table, the texts that a script may not give, and the tests' idea of "was not run" come from it.

**reports7-1.** After one outage, a Unix socket refused 897 to 1,562 of 3,000 new connections' first writes for good. The kernel dates no such connection, so input that was read 10 ms late counted from the start of the process.
Dating it from the accept gave 0, but a connection can wait in the queue through a pause. So the listener notes whether its queue is empty before each accept. That gives 0 of 3,000 too, and a write that has waited through a pause is still late.

## Two clocks in one subtraction

Beside busy loops, TestAHealthyClusterRefusesNothingOfASlowPipeline failed in 13 of 20 runs. Of the 25 failed cases, all at a node, 24 had a script near the 200th cancelled. The answers were true, but needless.
To tell whether an election had caught a write, the origin took its wait in the connection, which includes pauses, from its running time, which does not. So a starved node dated the pipeline's second round before the cluster's first election.
The wait is now compared with a clock of its own kind. With a pause of 1.5 s, TestAPauseDoesNotDateAPipelineBeforeTheElection failed in both runs before that. Both tests then passed 20 of 20 runs beside busy loops. The wrong first guess was that the IDs were ageing.
The 25th case was a plain write that got `late`, as it must if its node stands still for 400 ms.

## Tests that changed

| Gone or changed | What checks its scenario now |
|---|---|
| TestALibrarysPipelineHasOneTimeoutHoweverLongItIs, TestTheLongPipelineOfALibraryWithoutAGreetingHasOneTimeout | TestAPipelineThatIsResentRunsNoWriteTwice, with and without a greeting; TestAHealthyClusterRefusesNothingOfASlowPipeline |
| TestAPipelineWhoseSenderStandsStillKeepsItsDate, TestAPipelineThatComesFasterThanItWasServedStaysAFlood, TestADipOfItsLinkDoesNotEndAFloodAtOnce | TestOnlyWhatRepeatsAnAbandonedPipelineIsRefused. A sender's pace no longer matters. |
| TestAStreamWithItsOwnPaceSoonEndsItsFlood, TestABulkLoadIsTimedFromWhenItsLastMegabyteBegan | TestAHealthyClusterRefusesNothingOfASlowPipeline, and the two below |
| TestASteadyStreamWithABacklogIsNoPipeline, TestASteadyStreamWithAHugeBacklogIsNoPipeline | They fail at any error but `late`, however slow the stream is. The second has lost its mark. |
| TestInputThatWaitsUnreadIsTimedFromItsOwnArrival | TestALookaheadKeepsOrderAndDatesWithinItsRoom, TestOnlyTimeLostToFaultsUsesUpATimeout |
| TestAProxysReadersShareARound | TestAWindowFillsItsWayAndKeepsItsQueueShort |
| TestInputThatComesWithAHandshakeHasTheDateOfItsLastRead | It checks the one date that is left. |
| TestAWriteWaitsInAQueueThoughItsClientHasFilledTheWindow | It has lost its mark, and has five tries like its neighbour. TestAReaderThatWaitsFindsAHangUpBehindAFullWindow guards the other side. |
| The three tests of pipelines that are written before they are read | They accept no refusal under the race detector. |
| TestEveryPieceOfAPipelineIsTimedFromWhenItCame | Its last `REQ` may get any refusal that says it did not run. On a starved machine it got `NOTREADY overloaded`. |
| TestTwoProxiesShareAnID, and the helper `isLate` | They expect `late` for `no-leader`. |
