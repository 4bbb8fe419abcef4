# 63. Read batches that overlap

## The problem

An origin had one batch of reads in flight for each group, and a reply holds 2 MiB. Behind a leader that is 100 ms late, a group could therefore
serve 20 MB a second at best, and a read took two round trips. Seat maps need just that much (500 `MGET`s of 100 keys a second), and their p99 was over 3 s.

One batch at a time was what kept a connection's reads in order, wherever each batch was answered.

## The options (argued)

| Option | Why not |
|---|---|
| Larger replies | The same cap, further out, and longer turns. |
| No order for tagged connections, and one batch for the rest | Two paths, and ordinary connections keep the cap. |
| The replica keeps each origin's order, as it does for writes | State at every replica, which is lost whenever the route changes. |
| **The origin checks the order** | Chosen. It needs one more number in a reply. |

A reply now gives the index of the state that it read. The origin accepts replies oldest batch first. If a batch overlapped an earlier one and its state
is older, or if a reply had no room for all of its reads, the remaining reads are packed and sent anew. To make that rare, a batch is sized by how much
larger than their queries the last replies were.

Each batch costs a round of confirmation. So while one is in flight, the next gathers for 5 ms. On a quick network that leaves one batch in flight, as before.
`portion`, which sliced a backlog of reads, is gone: [admission](62-one-overload-control.md) does that now.

A replica that is behind gets no reads. That came with catching up in the background, so we removed a test of our own for it.

## Measured, and what we guessed wrong

With overlapping batches the slow leader served all 500 maps a second, by its own count. **The client's p99 did not move: 3.1 s.**
The replies were stuck in TCP. That machine's default is BBR, which seems to keep the round trip that it measured before the delay. With Reno set on every socket, and
suspicion off, the p99 was 440 ms with one batch and 216 ms with several, of which 200 are the two delayed hops. With BBR it was 7.1 s (one run of 8 s each).
We left the choice to the operating system, since Reno and CUBIC do far worse under loss (argued).

By default none of this shows, because a slow leader is now replaced (figures (`results/overload.md` at 54ad0f1e)). Overlapping matters where no better leader exists,
as between distant zones.
