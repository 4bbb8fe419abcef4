# 373. The three gates on large work stay apart

A review proposed one budget of bytes in place of three gates, and guessed that it would save 150 lines. We built it as a trial, and rejected it.

| Gate | Where | What it bounds | Why it came |
|---|---|---|---|
| `origin/large.go` | an origin, for the whole node | *time*: a write of 64 KiB or more waits while its lanes have a queue | [history-6](bugs/history-6-a-burst-on-narrow-links.md), [F25](bugs/F25-large-writes-starved-a-group.md) |
| `origin/room.go` | an origin, for one group | *memory*: 12 MiB of room for responses | [67](67-room-for-answers.md), [A3](bugs/A3-transactions-that-name-much-room.md) |
| `fate/large_answers.go` | a leader | *copies*: an answer that is still in its lane is not sent again | [N5](bugs/N5-a-large-response-for-every-question.md) |

## The trial

A node had one counter. A large write added its size, and any write its room. Such a write waited while the counter was at the budget, in the queue that the first two gates already share. The three conditions were turned off.

The times are the simulator's, with an election timeout of 200 ms, and one timing each.

- *Narrow* is TestSmallWritesPassABurstOfLargeOnes, on lanes of 16 Mbit/s: the slowest small write. Its limit is 2 s.
- *Wide* is 128 writes of 250 kB, from one node to 16 groups, on lanes of 8 Gbit/s: the last answer.
- *Fair* is TestLargeWritesOfOtherGroupsKeepNoGroupOutOfTheLane.
- *Copies* is how often a response of 1 MB crosses a slow lane, in TestALargeResponseIsSentOnceThoughItsLaneIsSlow.

| | Narrow, ms | Wide, ms | Fair | Copies |
|---|--:|--:|---|--:|
| **Three gates** | 930 | 43 | passes | 1 |
| Without the first | 2,307 | 35 | not run | 1 |
| Without the second | 930 | 43 | passes | 1 |
| Without the third | 930 | 43 | not run | 5 |
| One budget of 12 MiB | 2,307 | 34 | a group waits 5 s | 5 |
| One budget of 1 MiB | 1,002 | 114 | a group waits 5 s | 5 |
| One budget of 128 KiB | 178 | 371 | a group waits 5 s | 5 |

Without the second gate, three tests in `origin/room_test.go` fail: a write that waits for room then holds up other connections' writes.

## Why not

- **No size suits both links.** The budget that a narrow lane needs makes a wide one 2.7 times slower. It would have to follow each lane's rate, which is what the first gate does.
- **A counter is not fair.** Some group never got its turn, at every size. The first gate's rule of seniority would have to come back.
- **The third is no budget.** It drops repeats, on another node. The origin counts that response once, however often it asks.
- **Little would go.** Most of `room.go` is the queue that keeps a connection's order, and a budget needs it too.

A small budget did let small writes pass five times sooner on the narrow lanes. So the first gate's limit, a quarter of a timeout, may be more than it need be. That was not tried. Nothing was run on real processes.

All the state of the first two gates is now in one type, `roomQueue` ([372](372-parts-of-a-replica-and-of-an-origin.md)).
