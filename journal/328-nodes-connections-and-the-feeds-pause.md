# 328. Node's connections, and the feed's pause

## The Node package

It keeps a connection for each group, so that a group which waits holds up no other ([141](141-packages-over-the-proxy.md)). Each command was a system call, and half of the caller's time went to sockets.

256 callers, three nodes and a proxy on three cores of a busy machine, three times in turn:

| | Reads, thousands a second | The caller's µs | Holds | µs |
|---|---|---|---|---|
| As it was | 20, 29, 20 | 37, 27, 36 | 12, 14, 15 | 62, 53, 50 |
| **A connection is corked until the event loop's turn ends** | 32, 25, 24 | 27, 31, 34 | 16, 20, 16 | 44, 35, 47 |
| That, with one connection | 46, 43, 44 | 15, 16, 16 | 19, 19, 20 | 26, 25, 26 |

One connection halves the caller's time. But the proxy answers in order, so one group without a leader would stop every call. That is a promise of the package, and it stays.
Having both needs tagged replies at the proxy, which were not built.

## The feed

The Go client paused for 15 ms after each short page, so a change that followed another came 16 ms late.

| Option | |
|---|---|
| `BLOCK` (argued) | The node's tail reads every 20 ms, and the client would take the wait for a slow node. |
| Always 1 ms (argued) | 470 gateways that follow one section would send 15 times the reads. [115](115-a-live-seat-map.md) found that a crowd is served sooner with longer intervals. |
| **1 ms for each reader that there may be, up to 15; doubled while nothing changes** | Chosen. The readers are this client's loops, times the clients that the nodes report. |

From a write's start until a lone reader has it, the median fell from 16.3, 15.9 and 16.6 ms to 2.3, 2.3 and 2.2. The first change after a quiet time still waits for up to 15 ms, and a crowd polls as before.
A node reports no number below eight, so up to seven clients can each poll at the shortest pause.
