# 268. What 470 clients cost

## Ticks

Each group of each client had a timer, and a tick every 25 ms while it had a request. With 30,000 groups in one process there were two ticks for three calls. On six cores they took a third of the generator's time.

- A client has one timer. A group that finishes its last request calls its tick off.
- A group without trouble is not ticked until it may have stalled. An event that brings trouble asks for a tick.
- A search for the leader began after 100 ms without an answer, counting the time that a request waited unsent. While the leader seems well, it now waits for two of the node's rounds, up to one timeout.

| 200 clients on six cores, one run each | Ticks a second | `LOCATE`s a second | Client's µs |
|---|---|---|---|
| With the first | 70,000 to 90,000 | 230 to 3,060 | 16.2 |
| With a draft of all three | 29,000 to 45,000 | 40 to 1,670 | 14.8 |

On the quiet machine, the last two took ticks and timers from 13% of the client's time to 4%. **Its time for a call hardly changed,** from 14.9 and 15.6 µs to 14.6 and 14.8, in different sittings. Starting a request became dearer by as much, perhaps since ticks had kept groups in the cache.

Two drafts shifted the times of a stalled group's ticks by some milliseconds. Each made one case of `TestClientsDoNotRefuseWhatLargerPacketsWouldCarry` refuse 25 to 29 of about 180,000 calls. The final form keeps those times, and passes. So that model is close to its limit.

## Prefetching, which failed

I laid a group, its peers and its accounts side by side, and prefetched them at each call and each reply. The client took 15.2, 14.6 and 14.8 µs, against 16.7, 15.6 and 14.9. The prefetches themselves took 5% of its time. So small a gain did not pay for the layout.

## The roofline

Microseconds for an operation, from `perf` in the last runs of [265](265-homes.md). The last column has the busy clients of an earlier profile, without [bundles](266-bundles.md).

| | 1b9dac7c | Homes | 12 busy clients |
|---|--:|--:|--:|
| Clients' sockets | 6.5 | 2.4 | 0.4 |
| Parsing and replying | 5.0 | 4.1 | 1.4 |
| Reads, proposals, and the origin | 2.7 | 3.2 | 1.1 |
| Applying | 1.8 | 1.4 | 1.0 |
| Raft and frames | 5.2 | 4.5 | 1.8 |
| Peers' sockets | 1.2 | 1.0 | 0.5 |
| The log | 1.3 | 0.7 | 0.4 |
| Waking, loops, collector | 3.4 | 2.3 | 1.0 |
| **Servers** | **27.1** | **19.6** | **7.6** |
| Starting a request | 3.9 | 4.0 | |
| Handling its reply | 2.8 | 3.2 | |
| Sockets, and their goroutines | 6.6 | 3.4 | |
| Ticks, timers and the monitor | 2.8 | 1.3 | |
| Scheduler, and the rest | 1.8 | 1.3 | |
| The generator's own work | 1.2 | 1.4 | |
| **Client** | **19.1** | **14.6** | **4.4** |

**Packets are no longer the limit.** Without any, the servers would take 17 µs, where the bar is 13.5.

- The nodes used 15 cores in every run, which is the three loops at which the pacer holds each. So the rate follows the cost of an operation.
- Rounds take 8.5 µs, or 6.6 cores, and carry a third of what they do at the peak. A home also has a batch of reads and one of writes for all 64 groups, and not for 13.
- Parsing and replying cost three times what they do for busy clients. A connection has about five commands at a visit, and two of them seldom share a group.
- Half of the client's time is in starting and finishing requests. No function stands out, which points to misses of the cache: 470 clients share one process, and a reply is handled on another core than its call.
  With 12 threads in place of 29, one run took 11.9 µs. A real gateway has one client, so this may overstate its cost. That was not measured.

At saturation, 200 clients still change their view of a node 2 to 60 times a second in all, with no fault. The node's reported queue could excuse such a silence, but would delay the finding of a frozen node, so I left it.
