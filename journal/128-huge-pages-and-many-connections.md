# 128. Huge pages, 10,000 connections, and the proxy

## Huge pages

Profiles of the generator and of connections were flat, and led by whatever touched an object first. With `transparent_hugepage` at `madvise`, Go's heap has only small pages, and in a virtual machine a miss in the table of pages costs several in the cache.

| Option | |
|---|---|
| `MADV_HUGEPAGE` and `MADV_COLLAPSE` on the whole heap (tried) | The generator gained 5 to 10%. But it fills in what the runtime has given back after a surge, so the bounds on memory would not hold. |
| Connections in the arena (argued) | They are full of pointers. |
| **`MADV_COLLAPSE` alone, on ranges that are seven eighths in memory, while the process uses a quarter of a core** | Chosen. It leaves no advice behind, and an idle process is as small as before. |

It needs Linux 6.1. Whoever touches a range while it is copied waits for that; we did not time the wait.

## 10,000 ordinary connections

Thousands of operations for each server core-second, with five nodes, in a closed loop. The bar is 40. **It is missed.**

| Design | Machine | Without | With |
|---|---|---|---|
| Huge pages | four cores of a busy Xeon, one run | 17 | 20 |
| Huge pages, `sendto` and `recvfrom` for `writev` and `read`, and the next row | 32-core EPYC; contended in the first two | 18; 20; 21 | 20; 22; 22 |
| A loop prefetches the next task's connection, socket and reader (c83f7e98) | 32-core EPYC | 22; 23; 23 | 21; 22; 21 |
| That, and the system calls | four cores | 25; 23 | 25; 23 |

The prefetch was removed again. [Journal 103](103-loops-without-barriers.md) had guessed at the connection's cold memory, and the guess does not hold for those objects.
Of the time on four cores, the kernel has 36%, the shards' turns 28%, frames from peers 7%, and `api` about 15%. Sending one small reply alone is 18%, since on loopback that includes its delivery.
So sockets and Raft take more than the 25 µs that the bar allows for everything. The generator, which does little but one write and one read, takes 30 µs itself.
What could reach the bar is fewer rounds for each group at this rate, together with `io_uring` for a round's replies. Neither was built.

## The proxy

Thousands of pipelined operations for each of its core-seconds (`results/callers/proxy.sh`), with three nodes and the clients on the same four cores. The bar is 200.
The first row and the last two ran in turn, and so did the other three, two minutes earlier.

| | `SET` | `GET` |
|---|---|---|
| Before | 177; 183; 179 | 253; 256; 256 |
| With the changes of [journal 127](127-one-generator-is-enough.md) | 185; 187; 187 | 270; 263; 290 |
| And a round of the loops only every 200 µs | 180; 194; 189 | 274; 274; 274 |
| And a prefetch of each batch's line and request | 185; 189; 185 | 270; 274; 274 |
| Neither, but `GOMAXPROCS=1` | 241; 290; 244 | 377; 455; 357 |
| **Such rounds, and in each the loops poll the nodes' sockets** | 235; 308; 235 | 417; 488; 400 |

The run with one thread showed that the cost was the hand-offs: from a loop to a connection's writer, and from its reader back. But one thread is also a limit.
So from 50,000 requests a second, a task calls the engine's `Poll` in every round. **The bar is met**, though not with TLS to the nodes, which cannot be polled.

A lone `GET` is below that rate, and takes 0.02 to 0.04 ms longer than at a node. With 100 connections and no pipelines the median `GET` took 1.35 ms, against 1.46 before (one run).
The proxy's tests on real processes seldom reach that rate. They, and a soak of 10 s, also passed once with the polling switched on and off at random.

No test was changed.
