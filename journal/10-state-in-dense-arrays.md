# Keys and outcomes in dense, pointer-free arrays

A hot group holds a million keys of 400 bytes and 12 million outcomes. Its budget is 1.4 times the keys and values plus
48 bytes an outcome: 1,136 MB. All figures here come from a 32-core virtual machine that was busy with other work.

## What was tried

One group took 40 SETs an entry, half of them with a deadline, until it held that much. One run of each.

| | Resident | A write | A full collection |
|---|---|---|---|
| Go maps (commit 2bdc20a) | 3,808 MB | 2.7 µs | 182 ms |
| This design, blocks from the Go heap | 1,190 MB | 1.9 µs | 39 ms |
| This design, blocks from the arena ([12](12-huge-pages-and-prefetching.md)) | 1,032 MB | 1.6 µs | 2 ms |

The last two went on for 12 million more writes, in which values shrank by 100 bytes and grew back while the floor
moved. The arena ended at 1,067 MB. The Go heap ended at 1,825 MB, since freed blocks wait there for the collector.

## The choices

- **Records lie in one array for each size, with no holes.** The last record fills the place of one that goes. Free lists
  would save that move, but strand memory when holds turn into sales of another size, and so need a compactor as well
  (argued, not measured). Filling holes was about 14% of `Apply` in a profile of holds, confirms and releases.
- **The index is extendible hashing**, so growing never touches more than 1,600 slots at once. Segments are sized to their
  content and not to powers of two, which keeps an entry at 10 to 13 bytes rather than 10 to 20.
- **An outcome is a row of 32 bytes.** Its bucket knows the top of the ID, and a run knows the term and the top of the
  index. With its index entry it takes 42 to 43 bytes, whether the IDs share one millisecond or spread over a minute.
- **Deadlines are in an exact heap.** That makes `DBSIZE` exact, on a replica that has tidied or not, for the price of
  counting the keys that are overdue.
- **The hash of keys is replicated state.** `SCAN` goes in hash order, and its cursor must be good on every replica. A fixed
  seed would let anyone prepare colliding keys, so the seed is taken from the ID of the group's first request.
- **A write frees a little before it allocates**, so memory stays flat in a loop that is too busy to call `Tidy`.

## Limits

A key costs about 36 bytes beyond its own, 16 more with a deadline, and is rounded up by at most an eighth. Keys and
values of less than about 200 bytes together can therefore exceed 1.4 times their size. Closing the full group takes 29 ms, at once.
