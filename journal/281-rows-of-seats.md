# 281. Rows of seats

## The problem

The guide's script searched 2,000 sold seats 68 times a second, and 64 callers made another hold in that group wait for 0.9 s ([252](252-why-a-long-script-is-slow.md)).
Nothing counted free seats. A map of 100 seats took 39,000 bytes, and showed other buyers' tokens.

## What a seat is

| Option | Why not |
|---|---|
| A new type, with a section in one key | Holds, confirms, carts, expiry and the feed would all need a second form. |
| A bitmap that the seller keeps beside the keys | No expiry would clear its bit. |
| A stored list of rows | One more thing to load, back up and keep in step, to save 400 bytes of a request. |
| **The keys as they are, and the rows in each command** | |

A row such as `A:1-24` is one word. Aisles, rows of unequal length and a preference for the middle need no further syntax: they are more rows. A seat is taken while its key exists, so held, locked and sold seats need no cases.

## Making a search cheap

| Design | Result |
|---|---|
| Look up every seat | 3,400 to 4,200 searches a second, which is about 70 holds each |
| Cache which seats the state has, and look up those that the leader's unapplied entries have changed | 8.5 µs at a leader when sold out, but 40 µs with a release before each search: a busy section's seats are mostly in those entries |
| **One kind of cache, which the state and the leader's overlay each have** | 7.3 and 9.3 µs; a hold took 1.1 and 3.3 in the same run of `BenchmarkSearchOfASection` |

I had expected 20 ns a seat for plain look-ups, which would nearly have met the bar. They take over 100, with each key's name to be spelt and three tables to be searched.

The cache has three masks and the earliest deadline for each 64 numbers of a row. A change to a key clears one bit. When the deadline has come, the row's expiring seats are looked up again.
Each view's stopwatch only rises, which one cache for both could not rely on. The overlay sees its own unapplied writes, so it never gives up.

The cache holds up to 512 KiB, or about 4,000 rows, and is emptied when full. It is outside the memory limit, so [a group with few keys gets less](bugs/shopper-1-the-caches-of-seats-outgrew-a-node.md). A group that uses none of these commands has none, and its writes pay one test of a length.

## Figures

Five nodes on a 32-core virtual machine, with fsync, and blocking calls of the Go client on one sold-out section of 50 rows of 40. Three rounds of 1.2 s; the host was busy in the first two.

| Thousands a second | Callers | | Without the cache |
|---|--:|---|---|
| A hold, which these callers limit | 1,024 | 132; 140; 144 | |
| The script, on 1b9dac7c | 64 | 0.068 each time | |
| `HOLDBEST` | 64 | 8.8; 15; 17 | |
| `HOLDBEST` | 1,024 | **38; 60; 73** | 3.4; 3.7; 4.2 |
| A release and then a hold; then `HOLDBEST` | 512 | 35; 50; 54, and 31; 38; 42 | |
| `SEATSLEFT` | 256 | 54; 68; 80 | |
| `SEATMAP` of 2,000 seats | 256 | 45; 69; 66 | 12; 16; 15 |
| `SEATMAP` of 100 seats; `MGET` of them | 256 | 79; 115; 116, and 23; 30; 31 | |

So a search costs 2 to 3.5 holds for these callers, and 4.5 against the group's limit of 328,000 writes. The bar was ten. Beside 64 searchers, another hold's median was 2.6 to 5.8 ms.

Other interfaces, once each, with everything on three cores of a busy machine. Compare only within a row.

| Thousands a second | Hold | `try_hold` or `EXISTS` | Best of 40; of 2,000 | Count of 2,000 | Map of 100; of 2,000 | `MGET` of 100 |
|---|--:|--:|--:|--:|--:|--:|
| `valkey-benchmark`, at a node | 13 | 34 | 14; 8.9 | 20 | 33; 18 | 7.9 |
| …at the proxy | 7.3 | 24 | 7.9; 5.8 | 13 | 27; 13 | 5.2 |
| Node | 11 | 35 | 17; 12 | 14 | 26; 5.0 | 4.3 |
| Python | 1.2 | 2.4 | 1.1; 1.1 | 2.3 | 3.2; 1.9 | 1.2 |

The worst gap was Node's large map, which was decoded as text and encoded again. Without that, it is as fast as the count.

## The worst case

Work must be the same on every replica, so each seat is charged as a look-up, cached or not. That bounds a leader's unapplied entries to about 500,000 seats, and a transaction to 250,000.
One command of 16,384 seats that are never cached takes under 2 ms. With 64 callers that send only such searches, another hold in that group waited 91 to 110 ms, and at most 163. Beside such maps it waited 9 to 13 ms.

## Checking

The checker states `HOLDBEST` as a hold of each run of seats in turn, of which all lost until one won. So its checks of keys, expiry and the feed all apply.
It cannot tell which seats an unanswered one took, so the loads give each an ID and settle it. `chaos --seats` passed 150 s of all faults, with 157,749 such operations and `taken` answers.

The simulator's script `seats` passed 3,000 seeds. To spare CI, only one seed in eleven plays it, unless `-script seats` asks for it.

Four bugs were planted by way of a trial. The simulator caught the three in the cache within seven seeds. None of the tests caught a run that crossed an aisle between two blocks, and now one does.

The script left the guide for `e2e/testdata/best.lua`, where `TestBuyersSellOutTheBestSeatsByScript` runs it as before. `TestTheGuidesPrograms` no longer saves it.
