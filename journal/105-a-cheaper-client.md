# A cheaper Go client and generator

## The problem

An operation cost the generator and its Go client 6.5 µs on a 32-core machine, and no function had over 6% of that. At 2.4M a second they would take half of the machine.

**The first guess was that something is serial. Nothing is.** Each worker already had its own client. A closed loop ran on a third of the cores, and ten threads at 6.5 µs cannot pass 1.5M.
The same binary took 2.9 µs when it was held to two cores. So much of the cost was thought to be memory that moves between processors: a request was started on one thread, written on a second, answered on a third and judged on the first again.

## One thread for a request

| Option | Why, or why not |
|---|---|
| One lock and one run of callbacks for a batch | A batch of 150 replies has about 40 groups, so it would save few locks, and no moves. By the profile, under 2%. Argued. |
| Readers hand their buffers to the worker | It works with TLS, but each batch still wakes a reader, which can cost 48 µs. Argued. |
| A second, single-threaded client for the generator | The figures would no longer be those of the client that users have. |
| **`Client.Poll`: the caller's loop reads and writes the sockets** | Chosen. It needs no option: a connection's goroutine lends it while polls come, and takes it back 5 ms after the last, or at an error. |

While a connection is lent, `SO_RCVLOWAT` keeps the kernel from waking Go's poller for each packet. The pace of writes is as before.
A worker polls from 100,000 operations a second, or with 250 in flight. It does not with TLS, `--clients`, or values over 4 KiB. It dates a batch of answers once, after their callbacks, so latencies err upwards.

## Each change

Microseconds for an operation at 240,000 a second. The generator had two cores of a busy Xeon, and one node two others. Each row includes those above it, and the three rounds ran in turn.

| | µs | Share of the profile before |
|---|---|--:|
| Before | 4.00, 3.81, 3.64 | |
| `Poll`, and one reading of the clock for a batch of answers | 2.61, 3.03, 3.26 | |
| An alias table for the sections, and random numbers that are inlined | 3.25, 3.11, 2.61 | 4% |
| The ledger is prefetched one read ahead, and not for writing | 3.22, 3.08, 2.97 | |
| Latencies are counted in arrays | 3.28, 3.04, 3.13 | 3% |
| A call touches half as many cache lines; no allocation for a transaction | 3.10, 3.10, 2.94 | |
| A report is copied once; short lengths need no `strconv` | 2.69, 2.99, 2.91 | 3% |

Only the first gain is larger than this machine's noise. The others' functions left the profile.

On a 32-core EPYC with five nodes beside the generator, in runs of 2 s. Its host was not quiet, and most runs had elections as leaders were being placed.

| µs for an operation | Before | `Poll` | Through the arrays | All |
|---|---|---|---|---|
| Offered 1.2M | 6.8, 6.9, 6.6 | 4.2, 4.9, 4.3 | 4.2, 4.1, 4.3 | 4.0, 4.1, 4.0 |
| A closed loop of 20,000 | 5.9, 6.0, 5.9 | | | 4.3, 5.0, 4.6 |
| Its rate, millions a second | 1.46, 1.30, 1.39 | | | 1.63, 1.31, 1.45 |
| Offered 240,000 (one run) | 10.0 | | | 4.1 |
| Offered 2.4M (one run) | 8.6; 1.44M served | | | 4.4; 2.21M served |

**The bar of 3 µs is missed.** What leads the profile is still memory: prefetches 9%, the callback's closure and its call 6%, the table of tags 3%, and requests 5%. A worker's calls in flight take about 1 KiB each, so they do not fit its cache.
Smaller requests, and a look ahead in each batch of replies, are the next things to try.

**It was wrong to give a worker 250,000 a second,** a figure from the two cores. At 4 µs that left it no time to catch up: at 1.2M the write p99 was 35 to 72 ms with all changes, and up to 508 with `Poll` alone, against 31 to 77 before.
At 2.4M its ten workers were full, and the median was 475 ms. A worker now gets 160,000, and a closed loop up to twelve workers. That has not been run on 32 cores, so a steady tail at 2.4M is not shown.
At 240,000 the write p99 was 16.5 ms against 12.5, with one full worker in place of two.

## Blocking calls

`go test ./client -run - -bench Blocking -cluster ADDR` makes one `Hold` to five `Get`s. On the same two cores:

| | Before | After |
|---|---|---|
| Waiters and commands are reused; 4,000 goroutines: processor µs a call | 8.2, 7.4, 8.0 | 6.2, 6.0, 6.5 |
| Allocations a call | 7 | 1, the value |
| A lone caller writes on its own goroutine: median µs | 77, 73, 54 | 73, 70, 73 |

On the 32 cores with five nodes, a call from 4,000 goroutines went from 13.7, 15.4 and 14.4 µs to 9.6, 10.5 and 9.7. Their rate went from 340,000-410,000 a second to 440,000-480,000.
A lone caller's median was 0.72 to 0.89 ms before, and 0.73 to 0.84 after. So the inline write shows no gain beyond the noise on either machine. A lone caller never waited for the client's pace, and a closed loop of one has no tick.
What is left with 4,000 goroutines is flat, and looks like cold stacks: the functions that lead are those that touch a frame first.

## The proxy

A plain write read the clock four times, hashed a key of two words three times, and took its line from a `sync.Pool`. Together those were about 12% of the profile.
With three readings fewer, a key of one word and a list in each table, pipelined `SET`s of random keys went from 189,000 and 179,000 a core-second to 204,000 and 181,000.
That machine's drift was larger: minutes earlier, the old code had given 145,000. **So the bar of 200,000 is not shown to hold.** The rest is flat, with the clock at 5% before the change.

## Slow cuts from the clients

[Journal 97](97-a-budget-for-searching.md) left cuts unexplained whose slowest write took over 100 ms, where most take 30. The guesses were the monitor's peak, and writes that are parked after `open`.
A log of each slow request and of the nodes' marks showed that the peak adds 25 ms at most, and that nothing was parked. There were two causes, and neither was in the client's logic.

**A healthy link between nodes dropped frames.** The slow writes had all been forwarded by a follower, and had begun a few milliseconds before a multiple of 200 ms. The leader marked a gap, and the follower sent them again after 100 ms.
A link stops taking frames at its second tick without a beat, and the peer sent one beat a tick. Nodes that start together tick together. So a beat that came just before one tick, and just after the next, left a moment in which every frame was dropped.
Beats now go twice a tick. To wait one tick more would have cost no packets, but would have made every silent link wait 200 ms longer for its new connection.

**A connection trickled after the cut had healed.** Replies came in bursts, whose distance fell from 24 ms to 3, and took up to 125 ms. That is how TCP paces by a round trip that an outage has inflated.
Sockets were changed from BBR to Reno only once they were connected ([journal 73](73-tcp-settings.md)), and seem to have kept BBR's pacing. They now choose before they connect or listen. The kernel's state was not read.

| `cut-clients=500ms` at 5,000 a second, two clusters on four busy cores | Before | After |
|---|--:|--:|
| Cuts with a write of over 100 ms: one beat a tick, and two | 3 of 60 | 0 of 60; the slowest took 59 ms |
| Heals that a trickle followed: Reno after connecting, and before | 6 of 48 | 0 of 80 |

## A thousand clients

`bench faults commands-kill` and `commands-freeze` count the commands at the clients' sockets, and check every answer.
On four cores, 300 clients sent 1.09 and 1.05 commands for each call after a kill. With 500 the cores were full, and they sent 1.5 to 1.9. So the excess follows from a lack of processor time.
Two things took most of the clients' time. The monitor polled every 3 ms between calls (22%, and its share of 24% in the scheduler), and a dead node was dialled 50 times in 2 s (about 30%).
The monitor now sleeps while no node owes anything. While another node serves, the dials' interval doubles up to 200 ms. With 500 clients, four cores were still too few: 1.3 to 1.9.

With both, on the 32 cores, 1,000 clients sent 1.08, 1.07, **1.21** and 1.10 commands for each call after four kills. The host's processors were contended in that run.
So one kill in four still misses the bar, with 6,429 pings and 4,459 `LOCATE`s for 60,000 calls. The code before was not run there with this tool, so the two changes' gain is not known. Nor was a freeze run.

## `on-sale`

The show has 51,600 of its 60,000 seats sold, and buyers choose blindly, as in `flash-sale`. To aim nine holds in ten at seats that the ledger knows to be sold would give that share at any rate, but a part of a sale knows only its own.
So the share that wins depends a little on the rate, through the holds that are left to expire: 13% was measured at half of the bar's rate, and about 11% is computed for all of it.

No test was removed, renamed or loosened.
