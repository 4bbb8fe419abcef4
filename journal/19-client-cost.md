# What an operation costs in the client

## The problem

The generator shares the machine with the servers, so at 2.4M operations a second each microsecond
spent in the client takes 2.4 cores from them.

## The shape (argued, not measured against others)

There is a lock for each group's logic and one for each connection's output, and no queue or goroutine
between a caller and that output. Requests and their buffers are recycled within their group, replies are
read in place, and callbacks run on the connection's reader. The reader owns the table of tags, and
takes the connection's lock only when it meets a tag that it has not collected. `BenchmarkStart`
reports no allocation for an operation.

## Batching

We guessed that a writer which sends whatever has gathered during its last write would batch well enough.
It does not: it is back within microseconds, and sends a few commands at a time. Now, after a batch of
eight or more, it sleeps a little. (It has since come to [follow the reply time](38-cache-misses-and-threads.md).)

One client process, four goroutines, open loop at 1M operations a second, one write to five reads,
against five RESP servers in another process with no consensus behind them. One run of 3 s each, with the
profiler on and other work on the machine:

| Pause after a large batch | cores | read p50 |
|---|---|---|
| none | 4.8 | 0.24 ms |
| 100 µs | 3.3 | 0.47 ms |
| **250 µs** | 3.0 | 0.58 ms |
| 500 µs | 2.7 | 0.97 ms |

A caller that sends one request at a time never makes a large batch, and never waits.

We also guessed that a client for each goroutine would be cheaper, having no locks to share. It took 4.6
cores against 3.0, with four times the connections for the same traffic. One goroutine doing all the
sending took 2.4. What is left in the profile is system calls, and what look like cache misses where a
request passes between a caller's core and a reader's: 11% in taking a recycled request, 17% in the locks.

## Many connections

A connection has one standing goroutine, a read buffer that starts at 2 KiB, and a writer only while there is
output. With `Connections: 3000` on five nodes, the client opened 15,000 in 1.5 s, at 12 KB each.
