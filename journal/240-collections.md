# 240. Collections: hidden rows, and one counted tree

Of 34 public ticketing programs, 2 get by on strings. The others keep stock in hashes, queues in sorted sets, and orders in streams.
This entry has the base on which those types are built, and hashes as its first family. [Sorted sets](243-sorted-sets.md) are the second. [Entry 241](241-checking-collections.md) has the checks.

## Where members live

| Option | Result |
|---|---|
| The whole collection as one value | Each write copies, logs and saves all of it. Kept for small ones; see below. |
| A Go object for each key | A map with `tidwall/btree` took 2.0–2.1 µs for a new member and 3.7–4.0 for a new score; `google/btree` 1.8–2.5 and 3.3–4.8. Both keep 108 B a member on the Go heap, so each garbage collection costs 67 to 95 ms for each million. Neither gives a rank. Objects would need their own snapshots, deltas, forecast and undo. |
| **A hidden record, a row, for each member** | Chosen, as for the holds of pools. A write is a `Put` of the row and of the head, so the log, snapshots, deltas and backups need only new type numbers. |

One counted B+tree for each group orders all rows by (part, order, name). It follows from the records, so nothing stores it.
The risky seam is that ranks must include changes that are not applied: the leader's forecast, and a write's own effects.
One type, `RowChanges`, serves both. It keeps trees of added and removed rows, and finds a rank by arithmetic, so pending pops are never passed over one by one. It sorts them only when a command asks for an order, so `HSET` does not pay for that.

A model built a prototype of this first: 19 commands on four types, in 893 lines. Its review listed seven traps.

| Trap | In the prototype | Now |
|---|---|---|
| Reads between writes | `HSET` and `HGET` in turn: 3,200 to 5,300 a second | [Entry 242](242-reads-between-general-writes.md) |
| Large ranges | One search and one look-up for each member: reading 200,000 took 235 ms, and removing 100,000 up to 830 | A range takes a leaf at a time, and prefetches its records. A write may change 20,000 rows, and a command read 250,000 members. Reads take from the turn's budget, and from the room of their entry, even if their answer is short. Removing every member is a `DEL`. |
| Small collections | Five short fields: 586 B | Packed in the head |
| Names over 1,000 bytes | A snapshot that could not load | Above 256 bytes the key has the name's SHA-256, and the value the name. The order still goes by the name. |
| `restore --groups` | Dropped every row | Rows go with their head, under a new ID. Its ending is made anew, by the new group's stopwatch. |
| The sweep | 512 rows an entry, while an entry can create thousands | Also two for each `Put` of a row |
| RESP3 | Arrays only | Four kinds of reply. `Pairs` is needed because RESP3 nests what RESP2 flattens, and the outcome table cannot know who will ask. |

## Decisions

**Packing ends at 128 members or 2 KiB.** The review proposed 256 bytes. By arithmetic, 30 short fields would then take 3.3 KB, against about 450 B in Valkey.
A write to a packed collection rewrites it in memory, but not in the log: effects that are longer than their command are not logged.
A packed hash keeps the order of insertion, as Redis does. A collection is never packed again, so that none can change forms with each write.

**The limits on members are counts, and not work.** To stop at 20,000 changes by work alone, a row would have to weigh 48 KiB. Every `HSET` would then count as heavy, and queue for the node's pool.
20,000 is just above what one command can name. The review's 10,000 would have refused a legal `SADD`.

**A row never has a deadline.** Replicas reclaim expired records at different times, so their ranks would differ. A row of its own, the *ending*, says from when a collection's rows are garbage, and entries sweep them alike on every replica.

**`SET` replaces a collection, but still not a pool.** Programs written for Redis expect the first. The second is a promise of the last release.

**Rows are left out of the creations** that date an absent key. Otherwise filling a hash would fail the `TXN`s that test the version of other, absent keys.

**An estimate must not crash the leader.** A forecast that has given up goes on evaluating, on heads and rows that may not match. So every decoder takes any bytes, and a range ends where its rows do.

## What it costs

`BenchmarkOneOfAMillion`: a leader decides entries of 100 writes, and applies them ten late. Names and values have 16 bytes. Three runs side by side on a very busy machine, so only the ratios mean much. Valkey 9.1's memory is its `used_memory`.

| | Decision and apply, µs | Times a `SET` | Bytes each | Valkey |
|---|--:|--:|--:|--:|
| `SET`, existing; new | 2.7–2.8; 3.8–4.6 | | 78 | |
| `HSET`, existing; new | 3.3–3.4; 6.1–6.5 | 1.2; 1.6 | 129 | 67 |
| `HDEL` | 6.6–7.2 | 2.4 | | |
| `HSET` among a million hashes of five fields | 5.9–6.2 | 2.1 | 126 a hash | 135 |
| `ZADD`, existing; new | 6.2–7.6; 8.1–8.4 | 2.7; 2.0 | 108 | 81 |
| `ZPOPMIN` | 15.3–17.9 | **5.8** | | |

The ratios are of medians, and against a new key only for a new member. One run on two cores of its own gave 2.4 µs for a new `SET`, 5.3 for a new `ZADD` and 7.8 for `ZPOPMIN`.
`ZRANK` among 100,000 took 1.2 µs, and `HGETALL` of as many 48 ms: about 0.4 times the prototype's time for each member.

The bars were three times a `SET`, and twice Valkey's memory. Two cases miss them.

- **`ZPOPMIN`.** Two thirds of its time is the decision, in which each pop enters the tree of pending changes and leaves it again.
- **Short members of collections that are just too large to pack.** Valkey packs a hash of up to 512 fields, so 200 short ones take 18 B each there. Here they take about 105, by arithmetic. A row pays 24 B of header, 16 of prefix, 8 of index and about 35 of tree.

Strings were meant to pay nothing. In `BenchmarkSale`, five pairs of runs on two busy cores, the core took 4 to 15% longer in four pairs of each form, and about as long or less in the fifth.
The guess is cache misses, since each of 64 groups has its own evaluator. So a write of strings no longer touches the changes of rows. [Entry 244](244-what-strings-pay.md) is for the whole sale.

A model that tested hashes found that `MATCH *` and 100 bytes, on a name of a megabyte, took up to 1.2 s. A pattern was charged a twentieth of its cost. It now pays for what follows its first `*`, which alone is tried again.

## How the other types fit

| Type | Name | Order | |
|---|---|---|---|
| Set | the member | its hash, which is also a scan's cursor | |
| Sorted set | the member | the score, as a number that sorts alike | `Rank` turns a score into a rank. |
| List | the position | the position | For `LINSERT`, a longer name falls between two. |
| Stream | the ID | its milliseconds | `Meta` has the last ID, and keeps an empty stream present. Groups, consumers and pending entries are further parts, with the group's number as their order. |

[Lists](360-lists.md) are built so. [Streams](288-streams.md) took another layout. The test of the base does use parts and `Meta`.
