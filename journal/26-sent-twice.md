# 26. What a slow node was sent twice

## The problem

Under overload, nodes of the [fleet](50-what-the-fleet-showed.md) received twice the bytes that their load explains. Three timers took
a slow node for one that had lost something. Each has a story in `sim/thrift_test.go` that counts the copies.

| Who sent what again | Now | In the story, before and after |
|---|---|---|
| An origin sent all its undecided writes again, or asked about them, once the oldest had waited half an election timeout, however fast answers were coming. | The wait starts again whenever the oldest is decided. | some, and none |
| Raft repeats a probe of up to a megabyte until it is acknowledged, which takes the follower's disk. We let one through each heartbeat period. | The repeat goes without its entries, which gets the same answer. | 14 copies in 600 ms, and 1 |
| A leader began a new snapshot, every second and for ever, for a follower whose disk had failed. | While a follower says that it is unfit, each failure doubles a wait, from 2 s to 64 s. | 40 in 40 s, and at most 6 |

The first also shows on real processes. With one group, 100,000 writes in flight from the Go client and two threads a node, for five seconds, one run each:

| | Writes that the leader was given twice | Committed a second |
|---|--:|--:|
| Before | 661,246 | 204,826 |
| After | 17,451 | 224,299 |

In those runs followers were sent 30 KB of entries twice before, and none after. So one machine did not reproduce what the fleet's *followers* saw.

## The options not taken (argued)

- **No snapshot at all for an unfit follower.** A disk that is only nearly full is unfit too, and its group may need it for a majority.
- **No repeat of a probe.** Then a lost one would leave the follower behind for the rest of the term.

## The price

A lost forward behind a moving queue is noticed later, by as long as it takes to reach the front. A lost probe takes one more round trip to make good.
