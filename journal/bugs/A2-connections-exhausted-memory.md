# A2. Connections could exhaust a node's memory

**Expected to fail:** TestASlowReaderOfASocketIsNotClosedAtTheHardLimit.

What is left of it is **also known as** K47.

**How it showed.** Connections sent one thing, and then stalled. The `reader` role was enough. 300 of them took a node to between 1.5 and 3 GiB, and more would have taken more.
There were five ways: two `MGET`s of 4 MB, in 84 bytes; `COMMAND INFO` with 10,000 names; `FATE` for a transaction whose reply is mostly errors; `MULTI` without `EXEC`; and a command without its end.

**Cause.** The budget only slowed connections down, and let each have one command, which can take megabytes. The input buffer was not counted at all. A transaction was counted but never refused.
A reply of up to 4 MiB needed no room. `FATE` and `COMMAND INFO` were encoded before any test of their size.

**Fix.** The budget stays as it was. Beside it there is a count of everything: also input, arguments, lookahead, and the unused parts of buffers and tables.
Whatever would grow a connection first asks for room below a hard limit (`api/room.go`). What is small need not ask, so the bound is 768 MiB and 41 KiB for each connection.

- Each step of a command has a higher ceiling than the one before: input, then the command, then a write's response. So commands that have only begun cannot take the room that others need to end.
  When memory is short, a command asks at once for all the input that it may need. `TOPOLOGY` and `VERDICT` have the highest ceiling.
- A read that is alone on its connection could always have an answer of 4 MiB that nobody had counted. That is now a loan, out of 256 MiB. Without one, a read that does not fit runs again.
- While a command lacks room, connections that hold more than their share, and on which nothing has moved for five seconds, are closed (`api/stall.go`).
  Input is counted below TLS too. At first it was not, and a client that took five seconds to send one record was closed.
  The node must also have looked ten times in those seconds. At first it need not, and on waking from a pause it closed senders whose bytes it had yet to read.
- Those that hold the room may be moving slowly, or waiting for more themselves. So a wait ends after 7.5 s, with a refusal that is true.

At first the limit was 1 GiB, and the garbage collector let the process grow to twice what was live. The audit's 400 stalled connections grew a node by up to 1,523 MiB, where the manual asks for 1 GiB.
So the ceilings are now 640, 704 and 768 MiB, and a node sets the Go runtime's memory limit after each collection (`sys/heap/limit.go`). That limit is 832 MiB, or more if more is live:
garbage then gets as much room as the collector has to scan, and at least an eighth of what is live. Buffers have no pointers, so collecting them more often costs little.
That limit falls only as pages are given back. At first it fell at once when a large heap became garbage, and the next goroutine to allocate had to give back the difference.
In a small program with 3 GB of buffers, one allocation then took 180 to 300 ms of CPU time. In a node, it could have been the loop's.

To refuse without ever closing would let a stalled client deny large commands to all others for ever. To close without ever refusing would need the closing of clients that make progress.

**Cost.**

- A node now closes authenticated connections, which it had promised never to do: only those that have stalled with more than their share, and only at the hard limit. Their unread replies are lost.
- At the hard limit, large commands wait, and may get `NOTREADY`, `OOM`, or `COMMITTED` in place of a transaction's reply. Clients that hold the room and keep moving can make that last.
- With over 256 lone reads in flight, or over 384 MiB held, a value that is larger than its connection expected takes a second round.
- Replies are written 64 KiB at a time. BenchmarkPipeline took 837 and 924 ns for a command where it had taken 778, on a busy machine. A whole cluster's speed was not measured for this change alone.
- A heap of over about 420 MiB is collected more often, whatever fills it, and gives its free pages back sooner. Starts with 2 GB of data took 2.3 to 3.3 s with that limit and 2.5 to 4.0 s without, on a busy machine.
  A start that replayed 2.2 GB had 23 collections with it and 12 without, and took about 6 s of CPU time either way. In one surge of 16 KB values, a node had 181 and 127, which took 7.7 and 7.1 s, and it peaked at 1.0 and 2.1 GiB.
  The load generator has the same limit. With 2 GB live in that surge, its collections took 6.9 s and 0.9 s.
- `held_bytes` in `INFO` counts more than it did. No format changed.

The count leaves out a connection's two goroutines, its TLS buffers and the kernel's socket buffers, none of which grows with what it sends.
In three runs of the audit's plan, a node now grew by 867 MiB at most. Under 40 s of changing, stalled connections, 400 to 5,000 at a time, it grew by 924 MiB at most. 30,000 real sockets were not tried.

**What is left.** A client that reads slowly can be closed as stalled. Its kernel keeps the TCP window shut until a good part of its buffer is free, and until then the node gets exactly what
a stalled client would send it. On loopback, readers of 2 to 10 KB a second were closed, and readers of 30 and 100 KB a second whose buffers had grown. None was at 300.
A longer wait would only lower those rates, and let stalled clients deny large commands for longer. TestASlowReaderOfASocketIsNotClosedAtTheHardLimit shows it, and is expected to fail.

We then tried to make that progress visible to a sender on loopback, which watched its own writes, the unacknowledged bytes, and TCP's count of acknowledged bytes and the peer's window.
With a reader of 10 KB a second, none of them moved for 11.5 s. That stayed so with a send buffer of 8 KiB, with `TCP_NOTSENT_LOWAT` and with keepalives; with segments of 1,400 bytes it was 9.8 s.
At 1 KB a second, nothing moved in the whole 20 s, with any of them. The client reads from its own kernel's buffer, and that kernel tells nobody. So a node can only close such a client, or never close a stalled one.
The second lets any client that stalls deny large commands to all others for ever. Moving unsent replies to the disk would only bring the same choice at another limit, and put the log's space at risk. So no fix is possible.

We also built a wait that grows with what a connection has carried, by a second for each 10 KB, up to the 6 MiB that a kernel may buffer. The marked test then passed.
But in TestStalledConnectionsAreClosedOnlyWhenTheirRoomIsNeeded, whose wait is 100 ms, two cases of stalled readers took 10 and 13 s. Two of stalled senders failed, since that build counted input too.
A stalled client with a full buffer would deny large commands to all others for ten minutes (computed). It was not kept.

**Tests.** In `internal/server/api`: TestManyStalledConnectionsStayNearTheServersBudget, TestThirtyThousandStalledConnectionsStayBelowTheHardLimit, TestStalledConnectionsAreClosedOnlyWhenTheirRoomIsNeeded,
TestAClientThatMakesProgressIsNotClosedAtTheHardLimit, TestASlowSenderWithTLSIsNotClosedAtTheHardLimit, TestAPauseOfTheNodeIsNotAStallOfItsClient, TestManyLargeCommandsTakeTurnsAtTheHardLimit and TestRandomPipelinesAtTheHardLimit. In `internal/network/resp`: TestAnAbandonedCommandIsPassedOverWhereverItWasCut.
In `internal/sys/heap`: TestTheLimitFollowsWhatIsLive. In `e2e`: TestStalledClientsGrowANodeByLessThanTheManualAsksFor.

**Checked** by a model that did not write the fix: the given test is unchanged but for its mark, and fails without the limit. The harness's cleanup catches a planted leak, and its `full` counts only one more way of not being read.
The random rounds of A1 found no refused write that took effect, and nothing left in the count, also with stalled connections being closed. They found the fault that A11 now tells of.
Slow clients on real sockets showed the fault with TLS, and what is left. With the first limit, a real node under 45 s of changing, stalled connections peaked at 2.0 GiB with 1,000 and 2.1 GiB with 5,000, and small writes took 0.3 s at most.
Of 100 transactions that together wanted twelve times the budget, 38 committed, and the others were refused after waits of 7.5 s.
TestAClientThatMakesProgressIsNotClosedAtTheHardLimit failed by chance, for a buffer that another test had left in the pool. Its two clients now come in the other order. Not tried: 30,000 real sockets.

**Checked** again, by a model that wrote neither the fix for TLS nor the changed tests: the test with TLS fails without the count below it. The reordered test fails if either input or output is not counted as progress.
Nine tests and one case are skipped under `-short`, with their assertions unchanged. They run in `go test ./...`, but no longer under the race detector in CI. The nine passed under it once.
A real node that was frozen for 6 s at the hard limit closed 3 of 300 healthy senders, in one run of two. With the ten looks it closed none in five runs. The same model wrote that change and the lower limit.

**Checked** a third time, by a model that wrote neither the lower limit nor the ten looks. That found the fault of a limit that fell at once, and the same model mended it. No collector that runs all the time was seen, in a start, two surges, or a heap of 2 GB with many pointers.
The bound in the test with 30,000 connections is only tighter than it was, and they held 1.4 GiB of its 2.8. TestStalledClientsGrowANodeByLessThanTheManualAsksFor fails in all four ways without the collector's limit.
With a least limit of 896 MiB, its nodes grew by up to 958 MiB of the 1,024 allowed. With 832, they grew by 848 MiB at most in 66 cases.
TestAPauseOfTheNodeIsNotAStallOfItsClient once passed without its fix. It now waits until all input has been counted, and failed 20 times of 20 without the fix. Not tried: a snapshot or restore of a large group.

**Checked** a fourth time, by a model that did not write the limit that falls slowly. TestTheLimitFollowsWhatIsLive failed 8 times of 10 with a limit that falls at once, and fails with one that never falls. It passed 50 times, 20 of them under the race detector.
It now gives the pages back itself, as a node does, so it no longer shows that the limit falls unaided. Without that step it passed 20 times of 20.
TestAPauseOfTheNodeIsNotAStallOfItsClient has the same checks. It failed 10 times of 10 without its fix, and passed 20 times with it, half under the race detector. No real node was run.
