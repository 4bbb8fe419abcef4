# 25. The backlog after an election

## The problem

Two bars were missed. With 20,000 proposals pending, the last verdict came up to 48 ms after the election (bar 25). And groups
that a paused or cut-off node had not led saw 3.8 and 2.3 times their usual p99 (bar 2).

We suspected the fault itself: buffers for the silent peer, reads sent to it, catching it up. All wrong. The other groups' slowest
write, taken for each 10 ms around a pause, stayed between 3 and 9 ms for the whole 200 ms of the silence. It rose to 15–32 ms for the 30 ms
*after the election*. So both misses have one cause. A quarter of a second of the hottest group's traffic reaches its new leader at once, and one
thread must serve it. Turns of that node's loop took 3 to 13 ms, every other group on the node waits for a turn's end, and a write needs two turns.

A profile of those moments was flat: reads, then judging, then allocation. There was nothing to make faster, but much that the leader need not do, or not yet.

## What we did

1. **A follower judges a closed term by its own replica** (`fate/consult.go`). It used to pass every question on to the leader. The leader now tells
   its followers at once that its first entry is committed. A follower that is behind gets two ticks, and then the leader is asked after all.
2. **A backlog of reads is served in slices** ([now by admission](62-one-overload-control.md)): a batch is at most 512 reads, or an eighth more than recent ones.
   A fixed limit would have capped a hot group (argued). This one cost it nothing: 1.43 and 1.47 million operations a second without, 1.44 and 1.46 with.
3. **The client leaves its backlog with a follower that knows of the new leader.** It used to send everything to that leader as well, to be served twice.

Five nodes, 100,000 operations a second, no history, 8 to 10 faults a row and one run each. Other changes to the node and the client came between the rows, so
they are not a controlled series. Figures are the median fault and the worst.

| `compare pending`, ms after the election | Local | Forwarded |
|---|---|---|
| Before | 22, 30 | 15, 32 |
| With 1 | 13, 19 | 12, 23 |
| With 1 and 3 | 17, 20 | 13, 15 |
| With 1 and 2 | 13, 22 | 11, 22 |

| Other groups' writes | Slowest, ms | p99 / usual |
|---|---|---|
| Pause, with 1 | 22, 27 | 1.3, 2.8 |
| Pause, with 1 and 2 | 20, 33 | 1.3, 1.9 |
| Pause, with 1 and 3 | 15, 21 | 1.0, 1.6 |
| Cut, with 1 and 3 | 19, 25 | 1.1, 1.9 |
| Cut, with all three | 12, 15 | 0.9, 1.4 |

The third does little for a cut, in which the old leader still answers the client and so keeps the backlog until the election.

Tried and dropped: at least 96 MB of room between collections in a busy process, since the long turns had up to 2,000 page faults and often a collection. In a cut, with 1 and 3, it gave
15, 21 ms and 1.1, 1.9.

## What is left

With all three and a history being recorded, the worst of six pauses had a ratio of 1.07, and the worst of six kills with 20,000 pending took 17 ms (local) and 13 (forwarded).
**The worst of six cuts had 2.79**, which misses the bar. We had no trace of that run. Nine more cuts, traced in order to find the cause, stayed at or below 1.17, so it is not known.

The ratio rests on some 30 writes, so one slow moment of the machine's can decide it. The second *before* a fault had a p99 of over 20 ms in two of the faults that we looked at.
Such a moment just after a fault would miss the bar, through no doing of the fault's.
