# One loop a node, and what a wake-up costs

## The problem

The first node (`baseline`) ran four independent loops, each with its own groups, and each reacted at once to
every frame. On a quiet 32-core virtual machine five such nodes used 16.3 to 16.5 cores for 240,000 operations a
second, and no more than that for twice the load. A profile showed why: half of the time was in the kernel, and
31% in two symbols that switch and wake threads. The hash table was under 3%.

## What was tried

Five nodes, 64 groups, `flash-sale`, 0.5 or 1 million keys, runs of 4 to 6 s, three of each. Each block is one
virtual machine; they differ, so compare within a block.

| Design | Cores at 240,000 ops/s | Write p50 there |
|---|---|---|
| Four loops, Raft's ReadIndex | 16.3–16.5 | 8.1–9.3 ms |
| Four loops; our own poll, prefetching, only groups with work are visited | 15.8–17.5 | 6.7–7.6 ms |
| | | |
| The same with two loops and four threads | 14.6–14.7 | 3.5–3.6 ms |
| The same with one loop | 10.1–10.2 | 4.9–5.1 ms |
| | | |
| One loop over 13 shards, resting a millisecond between turns | 8.5–9.6 | 6.7–7.0 ms |

One plain loop was cheapest but stopped at 620,000 to 850,000 operations a second. So the node now has one loop that
calls in up to three more threads when a turn holds enough work. Whatever the number of threads, a turn ends in one
batch for the disk and one frame for each peer and lane.

The loop rests only after a turn of some 70 items or more, and lets requests gather for up to 3 ms, in proportion
to the last intake. A lone client waits for neither. At 240,000 operations a second turns are mostly below that
mark, which we chose: 12.2 cores and 3.9 ms, against 7.8 cores and 7.2 ms when always resting (one run each, on a
shared machine). Cores that are idle anyway are worth less than a buyer's milliseconds.

## What we guessed wrong

- **That Raft's messages were the cost.** Replacing ReadIndex with a poll of our own (`readindex.Poll`) and dropping
  empty appends saved nothing measurable at light load. The saved time went into more turns.
- **That the first ceiling was the server's.** Both builds stopped at 550,000 operations a second because the
  generator's workers queued for one lock. The next ceiling was the Go client, which visited every pending request on
  every tick (31% of the generator), and wrote the first command of each burst by itself.
- **That timers are precise.** An idle Go runtime turns a sleep of 300 µs into 1.1 ms, so each paced hop costs a
  full millisecond.

## What came next

At 1.2 million operations a second the profile was flat: the state machine 18%, connections 32%, the scheduler 8%,
the log 3%. [Journal 38](38-cache-misses-and-threads.md) goes on from there, and changes what the waits are in proportion to.
