# 360. Lists: places as names, and pops without a search

A list is built on [rows](240-collections.md), as a sorted set is. But `ZPOPMIN` takes 4 to 6 times a `SET`, since it finds its member by rank among the leader's pending changes, and the bar is 3.

| Layout | Result; only the last was built |
|---|---|
| Blocks of elements, as in [streams](288-streams.md) | It would save memory. But the tree counts rows, so `LINDEX` would pass over all earlier blocks. |
| Consecutive numbers, and `LINSERT` and `LREM` shift the shorter side | A queue could not remove a job that is 10,000 from both ends: a write may change 20,000 rows. |
| Numbers with gaps, given anew where they run out | That too can pass the limit, after enough inserts at one place. |
| **Numbers with fractions, and their bounds in the head** | A push needs only the bounds. A pop asks for the row at its bound by name, and falls back on the rank after a hole, or while the list has a fraction. |

A fraction has digits of 64 bits. Halving each gap would lengthen the names by a digit after every 64 inserts before one pivot, so an insert stays near its only close neighbour.
Names then grow only if each insert parts the last two, by a byte in four inserts.

`LTRIM` makes the list anew if it keeps under a third, and that is at most 256 KiB or it may not remove so many. So a million can be cut to a hundred, which removing could not do.
At first the third alone decided. A model that tested lists found that a script could then not trim 400 elements of 50 kB to 100: the 5 MB that stayed counted as written.
Removing whenever it was allowed failed too, as a second model showed: a trim of 20,050 elements to 100 left its transaction no changes for a push.

## What it costs

`BenchmarkOneOfAMillion`, one run on a busy machine; decision and apply at a leader, with elements of 16 bytes:

| `SET`, new | `RPUSH` | `LPUSH` | `LPOP` | `RPOPLPUSH` | `ZPOPMIN` |
|--:|--:|--:|--:|--:|--:|
| 2.05 µs | 3.95 | 3.76 | 4.95 | 7.64 | 8.81 |

A push takes 1.9 times a `SET`, and a pop 2.4. A pop by rank was not timed, and should cost what `ZPOPMIN` does. An element takes 126 bytes, and 18 in Valkey by [the design's review](240-collections.md).

## Blocking pops

They needed only rows with a [`Block`](289-blocking-reads.md), and one probe, which asks whether any of the keys is present.
A waiter stood in the lines of all its command's keys. So a `BLMOVE` would have been first in the line of its destination, and would have swallowed the news that others wait for. It now waits on its probe's keys.

Redis goes on waiting if the key gets another type. Here the wait ends with `WRONGTYPE`, which needs no second probe.

## Checks, and what failed

Lists are in `family.All`, so the comparison with Valkey, the test of the forecast, the simulator and the checker run them. Each type now has a sixth of the simulator's commands on collections.
The script `pops` is `waits` with `BLMOVE` to a list of each client's own, which shows who took what.

- `LINSERT` has lost with -1, and an outcome had no code for an integer that misleads. The test of the forecast found that at once.
- Valkey 9.1 cuts the index of `LSET` to 32 bits, and so sets the last element for 2⁶³-1. We refuse it.
