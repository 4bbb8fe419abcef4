# Where to wait in a surge

The quota and the window described here have [been replaced](62-one-overload-control.md).

## The problem

At three times capacity, with clients that give up after 250 ms and send again, the cluster committed a tenth of what it
could, and did not recover. Its queues were bounded, but by memory, which at this rate is seconds. Every request was served
after its caller had stopped waiting. Nodes grew from 0.3 to 3 GB, and their turns grew so long that leaders stepped down.

## What failed: a window in the client alone

We argued that refusing a read costs nearly as much as serving it, and that a node which stops reading only moves its queue
into socket buffers. So we left the node alone, and queued in the Go client, where a request can be dropped for nothing.
That passed a model of one client and one queue, and one run on an Intel machine. It collapsed in every run on an EPYC machine,
before and after two repairs (2e15490), and on separate machines it starved five clients of 24.

Both arguments were true, and beside the point. A queue in a socket costs the node nothing and keeps its turns short. A queue
inside it costs memory, collections and heartbeats.

## What works: both ends

**The node takes what fits in a short turn** (`node.quota`): a twenty-fifth of an election timeout. Messages from peers are
always taken, so work that has begun goes first. Connections beyond the quota wait in line, 256 requests at a time, and are not read
meanwhile. This holds for any client. We did not refuse `FAILFAST` writes there: reads are five requests in six and would
not be refused, so writes would starve. They are still refused when their own group's queue is full.

**The client admits what the group can answer in a third of a timeout** (`settle.window`), once most answers are late. Held
requests go out newest first when the oldest has used half of its time. One that never got its turn ends as `not-applied`
(`overloaded`), so that its caller knows to back off.

A model with ten and twenty clients on one queue (`window_test.go`) took five designs to pass:

| The window… | Longest queue in the model | What was wrong |
|---|--:|---|
| aims at 50 ms above the quickest answer it has seen | 6,142 ms | A latecomer takes the queue for distance, and aims above it. So does the next. |
| has one target for all, and takes the rate from samples of 25 ms | 4,949 ms | In a long queue a client's answers come in bursts, so each sees all of the capacity as its own. |
| takes the rate over each request's whole life | 2,506 ms | A newcomer is unbounded until its first answer. Targets that crept upwards halved some shares. |
| the same, with probes that wait in the queue like everything else | 63,768 ms | The client took the queue for silence, went round the node, and sent everything again. |
| also holds what it sends again, and measures the queue with a probe | under 300 ms | |

In the last, every client gets at least three quarters of an equal share, and half if it first met the group overloaded. Three more things were needed:

- **A request that timed out keeps its place** until it is answered. The node still has it.
- **A node that answers anything is not silent.** A cold group's request can wait behind a hot group's on the same connection.
- **Delay alone cannot tell a queue from a slow disk**, and a narrow window would waste a slow cluster. A `LOCATE` can: it waits in the
  node's queue, but not for a disk or a peer.

On separate machines, one stalled follower then filled the window with spread reads and held up writes. Reads now pass over a
follower that holds twice as many as the next. And a review found that the window could hold back the question about an *open*
write, which then ended `unknown`; those are never held now.

**A delay can be the client's own.** On 320 machines, the gateways that were short of processor time [starved](50-what-the-fleet-showed.md) while the
servers had room. A probe cannot see through that, since it is late too. In the model, a client whose every round trip grew by 90 ms was served 671 times
in a second instead of 10,000. So the target is now a tenth of the callers' timeout, up to two election timeouts, and falls back to a third of one
whenever a caller gives up. The model then serves them all. The longer queue first brought back the storm of copies,
so a client that finds every replica silent now narrows its window, and one that has narrowed it waits longer for a probe. An impatient client with so slow a machine would still starve.

## Measured

Five nodes of one core, which carry 500,000 operations a second; 2.4 million offered for 6 s; no fault; one run each.

| | Done in the surge, a second | A second after it | Servers' memory |
|---|--:|--:|--:|
| Before (550ca21) | 118,000 in the first second, then under 1,100 | 0 | 8.1 GB |
| The quota, and the first of those windows | 152,000, then 459,000 to 646,000 | 392,000 of 400,000 | 3.0 GB |

With the last window, and 1.5 million offered, it was 548,000 to 674,000 from the first second on. That is above "capacity" because batches are larger.
The surge's own results (`results/failover.md` at 54ad0f1e) have a leader killed as well.

## The second look

One run of the surge then committed 59% of capacity, and `verdict check` did not finish its history. Both came back with the machine busy, and we counted
what each request had waited for. There were four causes.

- **The target crept from 67 ms to 145.** Much of a node's queue is in its line of connections, where a `LOCATE` does not wait, and a third of them came
  back within 12 ms. One such probe passed the whole delay for a slow disk, and the allowance grew with the target. Up to half of what was sent then timed out.
  A connection now remembers its longer probes for a while. The target rises in steps while they are quick, and falls back at once. That also did away with a target for each kind of request.
- **The quota grew while it was not used.** After a calm second it was at its most, so the surge's first turns took up to 30,000 requests and over 100 ms.
- **Forced collections.** The generator's heap passed the size at which we give pages back, and it needed them again at once. This one was seen in the collector's trace, not measured alone.
- **A resent write was shed like a new one.** That left 127,175 writes in doubt in one run, which is just what this store is meant to prevent. `bench` had called
  them failed, not unknown, and they were what kept the checker searching. Writes that may have taken effect now go first. The others are refused
  once half of their time is gone, while that is still useful to know. No write was left in doubt afterwards.

We first shed held requests whenever an answer made room. That handed one read's items to another, and `bench` reported wrong answers within
a second. It was never committed; shedding happens on the timer.

Three runs each, alternately, on a quiet machine. The old shares are worked out from the whole run's count of writes, since their checks had not ended after a minute.

| | cee6205 | 8c10929 |
|---|---|---|
| Share of capacity that commits in the surge | about 41, 79 and 82% | 116, 102 and 115% |
| Closed loop on all cores, million operations a second | 1.66, 1.68, 1.68 | 1.58, 1.68, 1.74 |

**It has a price.** In the audit's (`results/audit.md` at 69a0d942) overload, where ordinary connections with no window compete for the same nodes, Go clients now get a fifth to a half less done.
We take it that a window which no longer creeps up leaves more of the queue to those who have none; that was not shown.

## What is left

A window is wide open until answers are late, so a sudden surge still overshoots by a few hundred milliseconds. Starting narrow would
instead delay a show that opens from idle, which matters more. Reads and writes share a window, which keeps their mix, but lets slow reads hold up writes.
