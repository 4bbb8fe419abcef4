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

