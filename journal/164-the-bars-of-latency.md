# 164. Light loads, many connections, and where the bars of latency stand

None of the designs here was kept. Each figure is one run, by [the method of entry 161](161-a-thread-for-a-busy-shard.md).

## 240,000 a second

| | Cores | Write median; p99, ms |
|---|---|---|
| *A noisy host:* as it is | 6.2 | 8.4; 15.6 |
| No lingering in the client | 5.1 | 6.8; 12.5 |
| …and clients read every 1 ms | 10.8 | 10.0; 18.2 |
| …and one sync for batches of up to 64 KiB | 11.0 | 4.6; 8.8 |
| Clients read every 5 ms, and fewer loops | 4.4 | 7.1; 13.1 |
| *A quiet host:* as it is | 5.1; 6.5 | 6.8; 11.3 and 6.6; 11.0 |
| No lingering | 5.3 | 6.7; 11.7 |
| …and a leader checks with only two followers | 6.4 | 6.3; 11.2 |

We took the first gain from lingering for real, and it was the host. The profile, on four cores at 100,000 to 120,000 a second: the shards' turns 47%, of which applying is 7 and answering reads 4; frames from peers 16; the sender 9; clients' connections 9.

## A lone client

| Medians, ms | Read | Write | Cores |
|---|---|---|---|
| As it is, in three sittings | 0.43 to 0.51 | 1.44 to 1.82 | 2.3 to 2.7 |
| A loop polls for 0.1 ms before it sleeps | 0.54 | 2.0 | 3.1 |
| …for 1 ms | **0.23** | 1.46 | 5.2 |
| A leader checks with only two followers | 0.37 | 1.41 | 2.1 |
| Folders in memory | 0.36 | 0.76 | 2.1 |
| As it is, all on four cores of a Xeon, which then seldom sleep | 0.12; 0.17 | 0.64; 0.87 | 1.8 |

Polling meets the bar for reads, but costs every node a whole core whenever it has any work, and gains a write little. With two followers, one that freezes would stall reads until the next tick.

## 10,000 ordinary connections

An operation takes 48 µs: 20 to reply, 12 to read, 12 in the shards, and 5 between nodes. The bar allows 25. Reading clients only every 10 ms gave 23,000 a core-second, twice, against 21,000.
Two thirds of a reply are the kernel's, which on loopback delivers it too. Entering the kernel is about 1% of all, so we no longer expect anything from `io_uring`.

## The bars

| Bar | Stands at | Designs measured | Bottleneck |
|---|---|---|---|
| One group, the mix: 1.2M | **Met:** 1.37 to 1.47M with 20,000 in flight; 1.19 to 1.21M with 10,000 | Spread reads (111); a thread for the shard (161) | |
| One group, writes: 0.4M | Missed: 0.30 to 0.32M | Prefetching (125); a thread, smaller turns, sending from another thread (161) | One thread decides and applies, at 3.1 µs a write |
| `on-sale`: p99 10 ms; others within twice | Missed: 29 to 111 ms; others within twice in two runs of three | Earlier loops (125); the signal `busy`, no pace, no lingering, one sync (162) | That thread is 66 to 80% busy; the quiet sale alone has 7.5 ms |
| A freeze or cut: 50 ms more | Missed in two runs of six: 37 to 66 ms | Four in 117; a backlog in pieces (163) | Detection, and three syncs in turn |
| 240,000 a second: 4 cores, p99 6 ms | Missed: 5.1 to 6.5 cores, 11 to 12.5 ms | Shared syncs, locked threads (124); other paces, no lingering, fewer checks | A round of Raft for about three writes. Shorter waits make more rounds |
| A lone read: 0.3 ms | Missed: 0.45 | Polling, which meets it; fewer checks | Waking sleeping virtual processors |
| A lone write: 0.75 ms | Missed: 1.5 | `O_DSYNC` (124); polling | The same, which alone takes 0.76; and ten flushes of one disk |
| 10,000 connections: 40,000 a core-second | Missed: 20,000 to 21,000 | Huge pages, prefetching (128); a longer intake | Reading and answering a connection take 32 µs |

No test was changed.
