# 127. One generator is enough

## The problem

On 32 cores, one `verdict bench` got 1.4M operations a second in a closed loop where three got 1.95M. Offered 2.4M, its p99 was over 114 ms, and theirs 46.

**Half of that was a wrong comparison.** In journal 103 three had 30,000 in flight, and one 20,000. With 20,000 in all, the old generator got 1,497, 1,497 and 1,584 thousand alone, and 1,197, 1,489 and 1,574 as three.
A read takes 10 to 12 ms there, and that sets the rate. With 40,000 in flight, one old generator got 2.19M and a new one 2.50M (one run each).

The tail was real. We looked for a lock or a single goroutine, and found none. What the workers shared was the collector:

- `StartGet` allocated, though its comment said otherwise. Inlined in another package, its call of a generic function put the list of keys on the heap.
- A request kept the buffer of the largest write that it had ever carried, and grew it step by step. So a backlog of reads took kilobytes each.
- The heap reached 450 to 900 MB. A collection took 55 to 230 ms, stopped all workers for 1 to 14 ms twice, and came about once a second. It made the backlog that made the heap.
- Sixteen workers and the collector's threads then waited for a processor for a third to all of the time that they ran.

## Each change

Microseconds for an operation at 240,000 a second, on two cores of a busy Xeon, with one node on two others. Each row's two sides ran in turn; the machine drifted between rows.

| | Without | With |
|---|---|---|
| Huge pages for the heap ([journal 128](128-huge-pages-and-many-connections.md)) | 3.56, 3.62, 3.56 | 3.38, 3.27, 3.38 |
| Sixteen replies are framed, and their requests prefetched, before the first is handled; a read's callback leaves its call to the worker; one call for a token; a map's tag is hashed once | 3.00, 3.03 | 2.92, 2.78 |
| Writes' buffers are kept apart from requests; a polled client's ticks run in `Poll` | 2.63, 2.81 | 2.79, 2.77 |

The last row shows no gain there. It is for a backlog, and for the 40,000 goroutines a second that ticks started in sixteen clients.
Nor were these measured alone: no allocation in `StartGet`; a worker for each 200,000 a second, not 160,000; and a heap that may grow fivefold between collections if there are three workers or more.
Offered 2.4M on a contended host, 12, 16 and 24 workers had served 2.35, 2.01 and 2.14M (one run each). So more workers, our first guess at slack, make it worse.

## Together

A 32-core EPYC, 500,000 keys, 4 s after 3 s of warm-up (three generators and the closed loop: 2 after 1.5). Both generators ran in turn against the same, new, nodes. The host was contended in the first old run. No answer was wrong.

| | Before | After |
|---|---|---|
| Five replicas, 2.4M offered: write p99, ms | unserved; 89; 52 | 44; 30; 27 |
| ...mean delay in sending, ms | 518; 4.5; 1.7 | 1.4; 0.8; 0.8 |
| ...µs for an operation | 5.39; 4.66; 4.35 | 3.55; 3.51; 3.45 |
| ...write p99 with three generators | 557; 111; 37 | 44; 34; 138 |
| One replica, 3.2M offered and served: write p99 | 136; 53; 49 | 19; 20; 28 |
| ...µs | 4.29; 4.10; 3.98 | 3.38; 3.10; 3.16 |
| Closed loop of 20,000: µs | 4.87; 4.59; 4.00 | 3.30; 3.14; 2.99 |
| 5M offered to nodes on six cores, which serve 1.4 to 1.7M: mean delay in sending, ms | 465; 349; 94 | 42; 12; 15 |

**The bar of 3 µs is missed** by up to a fifth. The profile is flat: the kernel 12%, the six mutex operations of a call 6%, parsing 6%, and no other line over 2%.
What is left to try is a client that belongs to one goroutine, and so has no locks. Journal 105 says why the generator should not have its own.

## Refusals

A refused write was copied first, and each refusal allocated. `Submit` now borrows the command, and copies it only if it stays. `BenchmarkTwoRefusals` takes 0.75 to 0.82 µs for a read and a write of 16 KiB.
That is a seventh of a call that is served, **so it is not free**. In the last row above the generator still lagged, and dropped 4% at its bound of 500,000 in flight: calls had waited in the client before it refused them.
On the Xeon, two workers offered 1.2M a second to nodes that served 208,000, with a mean delay of 3.9 ms (one run). There a refusal takes about 1.2 µs with the generator's part.

## Tests

None was removed or loosened. The test of values calls `sight(value).at(seat)` where it called `tokenIn`, with the same cases. TestAFullQueueIsNotTakenForAFailedNode shares its set-up with the new tests.
