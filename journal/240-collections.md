# 240. Collections: hidden rows, and one counted tree

Of 34 public ticketing programs, 2 get by on strings. The others keep stock in hashes, queues in sorted sets, and orders in streams.
This entry has the base on which those types are built, and hashes as its first family. [Entry 241](241-checking-collections.md) has the checks.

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

## How the other types fit

| Type | Name | Order | |
|---|---|---|---|
| Set | the member | its hash, which is also a scan's cursor | |
| Sorted set | the member | the score, as a number that sorts alike | `Rank` turns a score into a rank. |
| List | the position | the position | For `LINSERT`, a longer name falls between two. |
| Stream | the ID | its milliseconds | `Meta` has the last ID, and keeps an empty stream present. Groups, consumers and pending entries are further parts, with the group's number as their order. |

Lists and streams are argued, not built. The test of the base does use parts and `Meta`.
