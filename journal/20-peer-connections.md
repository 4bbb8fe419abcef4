# 20. Peer connections: silence, death, and the cost of idling

All figures are from a 32-core machine that was busy with other work, at a load of 50 to 100.

## Telling silence from death

**Problem.** Fast elections start when a peer's connection closes, so a close must mean something. And after a
partition heals, TCP's back-off can keep a connection useless for about as long again. These pull against each other:
the usual cure for the second, closing a silent connection and dialling again, is a false alarm for the first. A node that
wakes from a pause would find that all its peers had "died".

**Choice** (argued; tests hold each part, through a proxy that swallows bytes):

- The receiver answers traffic with one byte every 200 ms. Keep-alives and `TCP_USER_TIMEOUT` would not see through a proxy.
- A sender that has heard nothing for 400–600 ms dials again, a new dial every 200 ms, and **keeps the old connection** meanwhile.
- A new connection replaces the old only when the dialler confirms it, after the listener's welcome. Otherwise the abandoned
  dials in a paused node's backlog would each, on its waking, replace the good connection and then hang up.
- The listener closes the connection that was replaced, and reports nothing.

The price is two round trips before a lane's first frame, so replicas keep the lanes that an election needs open.
Other lanes close when they are idle ([journal 69](69-a-quiet-fleet.md)).

## Writing from the sender's goroutine

`BenchmarkRoundTrip`, three runs each, alternately:

| Frame | Always through the queue and a goroutine | Straight to the socket when the queue is empty |
|---|---|---|
| 100 bytes | 21.9, 18.6, 21.5 µs | 22.7, 23.3, 19.2 µs |
| 64 KiB | 228, 204, 207 µs | 157, 189, 160 µs |

I expected the gain on small frames, from the hand-off saved, and found none. It is on large ones, from the copy saved. Kept.

## 320 idle nodes

**Problem.** They must idle on fewer than 4 cores, and took 6.6. A profile of one node showed little.

| Change, each on top of the last | Cores |
|---|---|
| at first | 6.6 |
| check only the links that are connected, and 5 times a second instead of 10 | 6.5–6.6 |
| short reads and writes by `RawSyscall` | 5.0 |
| `GOMAXPROCS=1` instead of 2, which `verdict local` now sets for large fleets | 3.4 |

My first guess, the scan of 960 links, was wrong. The scheduler's figures for each thread showed the cause: Go's monitor
thread, which a CPU profile does not show, is woken by every ordinary system call of a quiet process and then polls for a while.
It ran 460 times a second in each node and took 2.3 cores in all; now 140 times, and 0.8.

Tried and dropped: letting an idle follower sleep through two ticks. That gave 4.1 cores with two threads but 3.3 with
one, and it would delay the noticing of a silent leader. One thread cost nothing under load: at 30,000 operations a second,
write p99 was 25 ms with one and 84 ms with two (one run each).

## The garbage collector

The data is outside the Go heap, so the heap is under 20 MB and all churn. A fixed allowance would in time be filled by each
idle node too, so `heap.Tend` allows a quarter of a second's allocation, up to 256 MB. Five nodes, 300,000 operations a
second, about 9 s, two runs each: 185 and 219 collections in a node with `GOGC=100`, and 53 and 55 paced, for 40–55 MB more
a node. Write p99.9 went from 34 and 45 ms to 21 and 24; the CPU saved was lost in the noise. 320 idle nodes hold 5.7 GiB
by resident size, which counts the binary 320 times, and 1.8 GiB by proportional size.
