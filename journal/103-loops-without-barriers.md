# Loops that own their sockets, and no barriers

## The problem

A node had [one loop](05-one-loop.md), which took all shards through a turn together, and two goroutines for [each connection](17-connections.md).
A request passed from a reader to the loop, to the crew, to a peer's reader, to that peer's loop, back, and to a writer. On a virtual machine
a hand-off to a sleeping goroutine costs 23 to 48 µs of processor time, and a loopback write and read 4 to 11.

Profiles showed scheduling and waking at 12% of the servers' time at the peak, 23% at a tenth of it, and 52% for a lone client.
Each turn waited for its slowest shard. And the loop took a turn for nearly every frame, so time saved elsewhere became more turns:
four other improvements together raised the cores used at a tenth from 11.6 to 13.3.

Two prototypes came first, both against d6876b1:

| | | |
|---|---|---|
| `poll` | The loop ran the readers as coroutines. Reading, the shards and writing were three phases with barriers. No TLS, deadlines or graceful stop; pings waited for a turn | At a tenth, 11.6 cores to 6.5. At the peak 21 to 28% more for each core, but **22% less in all**: a node kept only 2 to 2.5 cores busy |
| `step` | All nodes took their turns at the same moments of the wall clock | At a tenth, 11.6 cores to 8.4-9.3, for 1.2 ms more at the median |

## The design

`sys/reactor` has one set of queues for the process. A socket's reader, a connection's writer, a shard and the node's sender are tasks in them.

- **Order without barriers.** Tasks start in the order of their stages, but a loop never waits for one to end. A shard that is late joins a later frame.
- **Batches.** A reader or a shard runs at most once a round, so under load each finds more waiting. Clients are read for at most 2 ms of a round.
- **Threads by load.** Each task remembers what it costs. A loop is called when the tasks that wait would take over `share` for each active loop, or when all active loops are in long tasks.
- **Blocking code stays as it is.** Before a task blocks it calls `Leave`, keeps its goroutine, and a new loop takes over. So waiting for credit, lookahead, TLS and the graceful stop are written once.
  A timer does the same for a task that runs long without warning, which is why a ping waits for no turn. An idle connection has no goroutine.
- **No failing read.** A read that leaves room in its buffer has emptied the socket, unless `epoll` has told of an end, an error or urgent data. Journal 17 tried this and could not serve TLS; `crypto/tls` does go on after a temporary error.
- **The monitor is copied.** Shards used to read it while its driver stood still. Each now has a copy of its own, so it is the same for a whole turn, and the clock of leases is computed from that copy.
- **Leases.** Input is dated earlier by the time that its reader waited for a loop. Time in Go's own run queue was never counted.

Chosen by argument, and not built:

| | Why not |
|---|---|
| Each loop owns fixed sockets and shards | A request's connection and its group would be on different loops, which is the hand-off again; and one thread could not serve all at light load |
| Coroutines, as in `poll` | A stack for each connection, which is cold memory with 10,000 |
| The `epoll` set inside the runtime's | Each packet would wake an idle thread of the runtime, though the loop rests. For the same reason a socket is duplicated and the original closed |

## What each step gains

Five nodes with six processors each, `flash-sale`, 200,000 keys, fsync, on a quiet 32-core EPYC virtual machine. **Runs were only 2 s, and most cells are one or two runs**; the machine drifts by 15%.
The peak is a closed loop of 30,000 from three generators, and a tenth is 240,000 a second. The generator checked every answer, and none was wrong.

| | Before (86fef4b4) | Shards (7bb30172) | And peers (1e7aef7b) | And clients (00a1932b) |
|---|---|---|---|---|
| A tenth: cores | 10.6; 10.6 | 10.9 | 9.1 | 7.1; 6.8 |
| thread switches a second | 104,000; 112,000 | 109,000 | 83,000 | 54,000; 57,000 |
| write median, ms | 7.5; 6.7 | 6.6 | 6.3 | 7.1; 6.7 |
| Lone client: read; write, ms | 0.66; 1.62 | 0.63; 1.54 | 0.61; 1.63 | 0.39; 1.35 |
| cores | 3.6 | 2.6 | 2.2 | 2.3 |
| Peak, thousands a second | 1,546 (busy host); 1,794 | 1,550 (busy) | 1,541 (busy) | 1,880; 1,889 |
| for each core-second | 100; 106 | 90 | 90 | 109; 107 |

The first step alone is no gain, and at the peak it cost a tenth. It was kept because the others need it.

## How long work gathers

What gathering saves is rounds of Raft, one for each group that is written to. So the pace goes by the number of such groups in 2 ms, which followers count as their leaders do.
Below 12 there is none. The last step, with other values for the slowest pace:

| Round; intake; `share`, ms | Peak, thousands a second | For each core-second | Write p99 there | A tenth: cores | Write median there |
|---|---|---|---|---|---|
| 0.5; 2; 1 | 1,880; 1,889 | 109; 107 | 43; 41 | 7.1; 6.8 | 7.1; 6.7 |
| 0.25; 3; 2 | | | | 6.1 | 6.7 |
| 0.5; 4; 2 | 1,987 | 126 | 30 | 5.9; 5.4 | 8.3; 7.7 |
| 1; 4; 2 | 1,851; 1,955 | 118; 122 | 34; 32 | 5.6 | 9.4 |
| 1; 4; 4 | 1,700 | 129 | 33 | | |
| 1; 4; 2, each node held to four cores | 1,873 | 136 | 57 | | |

We keep 0.5, 3 and 2: an intake of 4 ms saves half a core more, but makes a tenth slower than it was. On another machine, no pace at all took 9.5 cores at a tenth against 7.2, for 0.6 ms less;
and Go's own poller in place of `epoll` took 11.7. At the peak neither made a difference that we could measure.

## Where it ends

The same machine, **one run each** of 2 to 8 s. "After" is 59ee0027, which also has other changes made since 86fef4b4, so not all of the difference is the loops'.

| | Before | After | Aim |
|---|---|---|---|
| Peak: thousands a second; for each core-second; write p99 | 1,779; 105; 43 ms | 2,125; 145; 28 ms | |
| The same with 5M keys | | 1,948; 126; 32 ms | 2,000; 175 |
| Offered 2.4M: served; for each core-second; write p99 | | 2,401; 162; 46 ms | 2,400; 250; 25 ms |
| A tenth: cores; write median and p99 | 10.4; 6.3 and 11.6 ms | 5.2; 6.8 and **13.7 ms** | 4; p99 6 ms |
| Lone client: read; write | 0.66; 1.62 ms | 0.36; 1.24 ms, of which the sync is 0.5 | 0.3; 0.75 ms |
| Each node held to four cores, one generator: thousands a second; for each core-second | 1,297; 100 | 1,534; 196 | |
| The same with busy loops on one node's cores | 1,255; 112 | 1,471; 191 | |

Not measured: a closed loop of a few hundred to a few thousand against the old loop, where the intake of 3 ms matters most (1,000 in flight now give 210,000 a second); real networks; long runs.

## What we guessed wrong

- **That hand-offs held the peak back.** Scheduling fell to 4.5% of it, and it rose by only a twentieth. Servers and generators use 26 of 32 virtual processors, and the profile is cache misses:
  connections 24%, the state 14%. Fewer loops are more efficient, probably because a request changes cores less often.
- **That a tenth would come to 4 cores.** What is left is not waking. It is Raft and the confirmation of reads, for 64 groups in every intake: 30 allocations an operation.
- **That a connection's two stacks were its cost.** 10,000 ordinary connections went from 18,000 to 20,000 a core-second, though their system calls fell by a third. The kernel's sockets are 28%, and the connection's cold memory as much.
- **That a thread in `epoll_wait` is left alone.** A goroutine that only runs and makes system calls looks like a hog to Go's runtime after 10 ms. A yield every 4 ms saves a seventh of a lone client's thread switches, and nothing at a tenth.

## What it costs elsewhere

| | Before | After | |
|---|---|---|---|
| TLS on every port: processor time at the peak | +10% | +11% | one run each |
| One hot group, thousands a second | 521 | 522; 569 | one thread, as before. Groups that share its shard, four of 64, still wait for it |
| Values of 64 KiB: thousands a second; cores | 7.8; 8.5 | 8.0; 6.1 | one run each, early version |
| 50 in flight: thousands a second; cores | 25.9; 9.3 | 30.3; 6.6 | the same |
| Five idle nodes, cores | 0.68 to 0.79 | 0.43 to 0.71 | four cores of a busy Xeon, as are the next two |
| 80 idle nodes with two processors each, cores | 2.15 to 2.32 | **2.4 to 2.5** | they use Go's poller. Stopping the timer while idle took switches from 190,000 a second to 165,000; before, 126,000 |
| A frozen leader: the slowest write of three faults, ms | 57; 72; 53 | **129; 79; 71** | in the last two runs, single faults took 48 to 79 against 42 to 72, and learnt timeouts were longer in one. The first was not traced |

**A busy leader was deposed.** `TestALeaderIsNotDeposedForMakingManyLargeReplies` failed in most runs on four cores, and never before the change. We first blamed late pings, and made a loop yield after a long task; that changed nothing.
The leader sent a fifth more, which filled the cores, and it then reported that it was denied processor time before its idle followers did. A node now counts as having used one core at least, not a quarter; ten runs of ten passed.
The price is that a node which is denied less than a quarter of a core keeps its leaderships.

`api/cores.go` stays: large commands and replies leave the loops, and it still keeps them from taking every processor.

## Tests that were changed

None was removed, renamed or loosened. These named the old loop, and now name what replaced it:

| | |
|---|---|
| `TestALongTurnCountsAsRunningTime`, `TestAPauseInATurnDoesNotCountAsRunningTime` | read the shards' `clock`, with the same limits |
| `TestManySmallForwardsFillALane`, `TestAQuestionThatNobodyWaitsForIsWithdrawn`, `TestEveryTurnKnowsTheMachinesBootAndTheTimeSince` | only how the inbox is made, or a shard is found |
