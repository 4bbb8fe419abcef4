# 288. Streams: blocks of entries, the newest in the head

Ticketing programs keep their orders in streams, and the outbox of carts needs one. [Entry 240](240-collections.md) planned a row for each entry.
That cannot meet the bar of twice Valkey's memory: Valkey keeps an entry with a value of 16 bytes in 31 B, and a row takes about 130.

| Option | Result |
|---|---|
| A row for each entry | About 130 B, by the figure for hashes. Not built. |
| Blocks of entries as rows, the last one rewritten by each `XADD` | Two records change for each append, and the row moves between size classes. Argued. |
| **Blocks as rows, and the last in the head** | Chosen. One record changes, and one append in 25 also makes a row. |

A block closes at 512 bytes of entries. An append copies half of that several times, and a row costs about 110 B, so smaller blocks cost memory and larger ones time. Other sizes were not tried.
Each entry is encoded against its block's first time and names, and not against the entry before it. So an append decodes nothing, and a removal is a cut that never needs memory. A full group can therefore still trim.

**Trimming ten million.** That is 400,000 rows, and a write may change 20,000. A floor in the head, with a sweep behind it, would be immediate. But `MAXLEN` needs the ID at a rank, and `XDEL` breaks any count that blocks could keep.
So an exact trim counts from its nearer end. If little stays, it copies that to a new ID and ends the old one, as `DEL` does. Only a trim that both removes and keeps about half a million small entries fails, with the usual error.
The first version did this for all collections. It made a sorted set's test of the limit succeed where it demands an error, so it is now for streams alone.

**A backlog comes in portions.** `XREADGROUP` without `COUNT` would pass the limits on any large backlog, and then fail for ever. It stops at 4,096 entries or 1 MiB. `XRANGE` fails instead, since its caller may take the reply for all there is.

**Clocks.** IDs use group time, which never falls. After a restore they begin a second later, where versions do. Idle times use the voters' time of day, as in Redis: a reading of the stopwatch would mean nothing after a restore to other groups.

**A pending entry has two rows,** by group and by consumer. With one, a consumer's own entries would be found by passing over all others, and not at all beyond 250,000.

## What it costs

`BenchmarkOneOfAMillion`, three runs on two cores of a busy machine; decision and apply, in µs. A new `SET` took 2.1–2.2 in the first series and 1.2–1.8 in the second.

| | First version | Now | The change |
|---|--:|--:|---|
| `XADD` | 3.2–3.7 | 3.3–3.5 | |
| with `MAXLEN ~` | 6.6–8.3 | 3.7–4.0 | It trims only when a block closes. |
| with an exact `MAXLEN` | 9.1–12.0 | 7.6–8.5 | It fetches the first block once. |

The bar was three times a `SET`. `XADD` takes 1.6 to 2.3 times by medians. **With an exact `MAXLEN` it takes 4 to 5 times,** since it rewrites the first block. Every replica evaluates an `XADD`, because its effects are longer than its words.

Ten million entries took 31.3 B each on a real node, and a million took 31.1 in Valkey 9.1. On that stream, with about 10 ms for starting the client:

| | ms |
|---|--:|
| `XREVRANGE … COUNT 10`; `XINFO STREAM` | 12; 10 |
| `XREADGROUP` of 4,096 | 62 |
| `XTRIM` of 400,000, near the limit | **162** |
| `XTRIM` of 9.3 million, which keeps 1,000 and 4,096 pending | 75 |
| `XTRIM` to half, refused | 27 |

Half of the trimmed memory was free after 8 s. [The results](../results/collections.md) have the rates beside Valkey.

Strings run no new code in the core, and three tests for nil in `front`. `BenchmarkSale/decided`, run twice side by side with its parent, took 56.5 against 56.9 µs, and 49.7 against 52.1.
Run in turn, `BenchmarkSale/whole` took 48 to 63 against 39 to 48. So a cost of 2% can be neither shown nor ruled out here: one binary of `BenchmarkPipeline` took 0.45 to 0.89 ms, and its parent 0.47 to 0.74.
