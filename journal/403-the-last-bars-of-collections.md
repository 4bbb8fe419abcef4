# 403. The last bars of collections

## What the sale pays for lists and messages

The bar is 2%. [Entry 244](244-what-strings-pay.md) has the earlier types. Here c09411aa, just before lists, and 75381e6b, which added messages, ran in turn on 32 cores. The 20 commits between them have some small fixes too.

The sale was a closed loop of 7 s, with 2 million keys and 60,000 in flight. Nothing failed, and no answer was wrong. *Stolen* is the core-seconds that the host withheld in the whole turn.

| | Before | After |
|---|---|---|
| Thousands a second | 2,550; 3,382; 3,324; 2,622; 3,357; 2,948 | 3,132; 3,433; 3,263; 3,197; 2,450; 3,416 |
| …for each server core-second | 165, 193, 191, 163, 192, 177 | 184, 196, 188, 184, 158, 198 |
| Stolen | 14, 3, 1, 26, 0, 8 | 8, 1, 3, 1, 45, 4 |
| `BenchmarkSale/whole`, µs for 16 writes: least; median; most of 18 | 36.5; 39.5; 45.4 | 36.6; 39.4; 41.7 |
| `BenchmarkSale/decided` | 36.0; 38.3; 43.5 | 36.2; 39.6; 48.3 |

No fall shows: the sale's median rose by 3%, and the core's best times rose by 0.3 and 0.5%. But one of the core's medians rose by 3.4%, and quiet runs of one build differ by up to 7%. So these runs cannot prove 2%.
By reading, a write of strings gained only a few comparisons of an effect's kind.

## A waiting room of five million

No entry had tried it. Three nodes and a proxy shared three cores, once. `ZADD`s of 1,000 members in a scattered order filled one sorted set in 98 s, with no refusal.
`ZRANK` of the first, the middle and the last member was right. Each took as long as a `PING`, which was 10 ms with the client's start. So did `DEL` of the whole set, and `ZPOPMIN` of 1,000 took 31 ms.
All nodes were stopped and started before the `DEL`. That took 13 s, and the count and a rank were as before.

## Each family beside Valkey

Hashes and sorted sets had not been timed beside it, and the rest only on busy cores. [The results](../results/collections.md) now have all from one quiet machine.
A node has 0.44 to 0.83 of Valkey's rate, and 0.73 for `SET`. The worst are `ZPOPMIN`, `PUBLISH` and `LPOP`. The proxy has 0.26 to 0.62.

## Bars that stay missed

| Bar | Missed by |
|---|---|
| Three times a `SET` in the core | [`ZPOPMIN`](240-collections.md#what-it-costs), at 3.3 to 5.8; [`XADD` with an exact `MAXLEN`](288-streams.md), at 4 to 5; [`RPOPLPUSH`](360-lists.md#what-it-costs), which changes two places, at 3.7 |
| Twice Valkey's memory | [Short members of collections that are just too large to pack](240-collections.md#what-it-costs) |
