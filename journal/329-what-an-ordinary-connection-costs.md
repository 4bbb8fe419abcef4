# 329. What an ordinary connection costs

Both bars here are **missed.** Figures are from `results/callers/stock.py`, with five nodes on a quiet 32-core machine.

## 10,000 connections

| Three runs in turn | Thousands a second | Servers' µs for an operation |
|---|---|---|
| 1b9dac7c | 245, 277, 226 | 59.3, 55.7, 62.7 |
| dade45c6 | 301, 350, 343 | 49.3, 44.8, 45.2 |

That is 1.3 times as much for a core, and the bar is 1.6 times, or about 35 µs. Before the changes below and those of entries 318 and 319, an operation took 53.4 µs. The shares of one profile, taken on a noisy host, divide that:

| | µs | Floor |
|---|--:|---|
| Clients' sockets, in the kernel | 14.4 | The same: one `recvfrom` and one `sendto`. On loopback, the second also delivers the reply and wakes the client |
| Parsing and replying | 11.6 | 1.4, which busy clients pay |
| Loops, sleeping and waking | 8.0 | 1.0, likewise |
| Raft, frames, peers' sockets and the log | 12.1 | 2.6, likewise |
| Reads, deciding, applying and the rest | 7.3 | 2.1, likewise |

So the roofline is about 21 µs. No function of the second row has over 1.5% of the time. A visit touches some twenty objects, each last used 30 ms earlier, and most through a pointer in the one before.

| Design | Result |
|---|---|
| Read clients every 12 ms, with rounds of 2 ms | 53.5 µs: no gain. One run, and I did not check that the node chose that pace |
| **Fewer cold objects in a visit** | Kept. On one node, parsing and replying fell from 0.89, 0.87 and 0.87 of the sockets' time to 0.75, 0.78 and 0.82. That is about 1.2 µs |

The second has four parts, which were not timed apart. A polled socket keeps its descriptor, so a call does not pass through `os.File`. A connection's first slot needs no map.
Calls are kept in reserve only within a batch of four or more, since with fewer they went cold before their use. And a reader is signalled only while it waits.

What is left is the cache, and a lock of the loops that each visit takes several times. It would take a connection laid out in a few lines, and tasks taken in batches. [Prefetching](128-huge-pages-and-many-connections.md) has failed before.

## valkey-benchmark

Thousands a second with 50 connections; medians of three, but one run for each design.

| At one node; at the proxy | `SET`, depth 16 | `SET` | `GET`, depth 16 | `GET` |
|---|---|---|---|---|
| 1b9dac7c | 59; 67 | 10.2; 12.1 | 197; 201 | 24; 27 |
| dade45c6 | 59; 63 | 10.9; 12.1 | 189; 175 | 24; 28 |
| No pace, and rounds that read clients for at most 0.15 ms | 68; 69 | 14.2; 12.4 | 183; 180 | 25; 27 |
| No pace, and a further loop for 0.1 ms of waiting work | 85; 88 | 16.0; 15.5 | 268; 191 | 31; 34 |
| Both | 82; 89 | 16.6; 15.1 | 277; 200 | 32; 35 |
| Valkey, with a sync for each write, and no waiting for replicas | 164 | 26.3 | 788 | 83 |

These loops are bound by latency, and not by parsing. Fifty calls go round together, and meet about as many groups. So each is a round of its own: a `GET` costs the servers 140 µs, and a `SET` 430.
I had guessed that short rounds would break up that convoy, so that the client, the proxy and the nodes work side by side. They did not.

Calling loops sooner gains about 30 to 45%, but little for the proxy's pipelined reads. It takes 1.2 to 1.6 times the processor time for a call, and [195](195-the-pace-slows-few-callers.md) found that such a pace loses on few cores. It is not adopted.
Twice the rate needs one message for all the groups that a node reads from a leader, and writes that need no round for each group.
The proxy's pipelined reads are 13% slower than at 1b9dac7c, and were so before this entry's changes. Its profile is flat, and I did not find the cause.
