# Where to wait in a surge

## The problem

At three times capacity, with clients that give up after 250 ms and send again, the cluster committed about a sixth of
what it could, and did not recover. Its queues were bounded, but by memory, which at this rate is seconds. Every
request was served after its caller had stopped waiting.

## The options

1. **Refuse sooner at the node.** It helps `FAILFAST` writes, but five requests in six are reads, and refusing a read
   costs nearly as much as serving it. Argued, not built.
2. **Stop reading sooner.** That moves the same queue into socket buffers. Argued, not built.
3. **Queue in the client, where a request can be dropped for nothing** (`settle.window`). Chosen. The node's bounds stay,
   for clients that are not ours.

The window opens wide until every answer in a sample comes late, and then admits what the group can answer in a quarter
of an election timeout. In a model of one queue at three times its capacity, growing the window by half after each good
sample got 87% of capacity served in time: it overshot, because the news of a queue is as late as the queue is long.
Setting it from the measured rate each time gets over 90% (`window_test.go`).

Held requests go out newest first only once the oldest has used half of its time. Always doing so would starve the oldest
requests of a bulk load, which can well afford to wait. One that never got its turn ends as `not-applied` (`overloaded`),
not as a timeout, so that its caller knows to back off.

## It is not solved

On real processes, one run on an Intel machine committed 110% of capacity through the surge. Every run on an EPYC machine collapsed
to about a tenth, and did not recover in the time allowed. We found and fixed two causes: the window ignored answers whose callers had left, so in a
deep queue it saw none; and a node took its whole backlog in one turn, and missed heartbeats. Three more runs then collapsed just the same
(`results/failover-more.md`). In those the generator used 16 cores, so part of the trouble may be its own resends. No answer was wrong in any.

The next step is the first two options above, which we argued away too soon: a node must bound its queue by delay, whatever its clients do.
