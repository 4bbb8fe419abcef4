# Cache misses, idle threads, and waits that bought nothing

## The problem

Five nodes and their generator did 1.5 million operations a second on a 32-core Intel machine, and 1.2 to 1.4 on an EPYC, with a quarter of
the cores idle. The profile was flat, but its top was all first touches: taking a recycled request, finishing a call, finding a key. The
generator cost 6.7 µs an operation against the servers' 9.

All runs here are `flash-sale` for 3 to 12 s with 0.5 to 2 million keys, so before [the disk gives out](37-the-disk-has-one-queue.md). Each table is
of runs made in turn; the machines drift by 15% from one table to the next.

## What was tried

With one switch off at a time, in a closed loop; millions of operations a second:

| | Intel, two runs | EPYC, three runs | |
|---|---|---|---|
| Everything on | 2.25; 2.28 | 1.49; 1.69; 1.70 | |
| No prefetching of requests | 1.84; 1.96 | 1.50; 1.66; 1.64 | prefetching **kept** |
| Go heap in small pages | 2.26; 2.22 | 1.62; 1.68; 1.70 | huge pages (550ca21) **removed** (f574dfc) |
| A hot group's reads stay at its leader | 2.51; 2.51 | 1.82; 1.77; 1.69 | spreading unasked (14f332c) **removed** (25d4589) |

**Prefetching.** A request waits milliseconds among thousands, and changes threads, so it is cold at each step. But it moves in batches, so each loop
asks for the one a few places on (`internal/prefetch`). That is worth 18% on Intel, and nothing that we can measure on EPYC; we do not know why.

**Huge pages for the Go heap** gave 10 to 15% when we tried them first. Prefetching then hid the same misses, and they had nothing left to give.

**Spreading a hot group's reads unasked** seemed to gain 4% in one run. It was noise. A follower's read costs a further hop, in every round.

**A ceiling of 300,000 reads a second a group.** Offered 2 million a second, p99 was over a second while no node was out of time. A group had
one batch of reads out at once, and a reply of 2 MiB. Besides, only a batch's first 512 keys were prefetched. A replica now answers 64 queries
at a time, straight into its own node's requests, and p99 at that rate fell to 111 ms.

**Fewer threads.** The generator switched threads 130,000 times a second, and its threads waited to run for 5 seconds in each second while a third of the
cores were idle. With as many threads as workers, 1.2 million operations a second took it 5.7 cores instead of 8.7, and read p99 fell from 15 to 11 ms. A gateway
on a large machine may gain the same from a lower `GOMAXPROCS`.

**Pacing by what it saves.** [The loop](05-one-loop.md) waited in proportion to its requests. What waiting saves, though, is a round of Raft for each
group written to. One run each, on Intel:

| | Paced by requests | Not paced | Paced by groups written to (kept) |
|---|--:|--:|--:|
| `redis-benchmark -P 32`, GET a second | 499,000 | 1,992,000 | 1,996,000 |
| One group, 200,000 writes a second: p99 | 23.7 ms | 9.1 ms | 15.2 ms |
| `flash-sale` at 1.2 million: server cores | 13.4 | 15.0 | 15.3, against 14.4 paced by requests in that run |

One group still waits a third of a millisecond, for the sake of networks where packets are dear. We also tried letting a leader hold a part-filled entry while four
were unanswered. It gained nothing that we measured, and kept pending writes out of the log, which a fault test rightly requires; it was dropped.

**Lingering by the reply time.** A busy connection's writer now waits up to a sixth of what replies take, to gather 16 commands. On separate
machines the hottest leader's packets fell from 62,000 a second to under 30,000.

**30,000 plain connections** did 123,000 operations a second, and the fault was the generator's: all of its goroutines selected on one channel.
On 15,000 connections, handing requests to idle connections directly took 55,000 to 423,000.

## What we guessed wrong

That pacing was most of the latency at half load. With none at all, the median at 1.2 million a second stayed at 8.5 ms. It is the dozen
hand-offs between threads in a request's life, each of which waits for a virtual processor to wake.

## What is left

At a tenth of the peak the servers still take 11 cores, two thirds of what the peak takes. With 64 groups nearly every write has a round of Raft to itself,
and 40% of the time is in the kernel, waking threads. Waiting longer saves a third of that, and doubles a latency that already misses its bar. One Raft log for all of a
node's groups might meet both; it would be another system.
