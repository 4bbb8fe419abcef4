# 243b. A review of hashes and levels

A model that had not written them read the base of collections, the hash commands and the raising of the level, and then tried to break them on real processes.
All nodes shared three cores of a busy machine, so the times are rough. It found no lost write, and no wrong answer from this release.

## Found

| Find | Cause | Now |
|---|---|---|
| With no fault, a pipeline that copies and deletes a hash of 6,000 fields caused elections. | A changed row takes about 6 µs, and weighed as much as 0.5 µs of a string's copy. So one entry had 50,000. | Mended; see below. |
| Before `finalize`, `HGET` at a proxy got `REFUSED`, which says to try again. | The proxy passed on a node's error only for writes. | It gets the error that names the step. `TestAReadThatTheNodesRejectGetsTheirError` |
| `HSCAN` with a pattern of 100 bytes took up to 1.2 s on a name of 1 MiB. | Patterns weighed too little. | Mended in [entry 240](240-collections.md). |
| A proxy of 1b9dac7c panics when `SCAN … TYPE string` meets a hash. Its `FATE` and `CANCEL` cut an `EXEC`'s reply short at an `HGETALL`. | It lacks the type, and the kinds of reply. | The changelog already said to upgrade proxies first. It now says why. |
| At a proxy, that pipeline of copies gets `NOTAPPLIED overloaded` after about 2.5 s. | Not examined. It looks as if all its commands begin their timeout together. | Open. The refusal is true. |
| With no room for outcomes, `HDEL` works on a large hash, but not on a packed one unless that empties it. | A release must delete a record. | Left: the manual promises only deletes of keys. |

## Rows that no command names

| Option | Why, or why not |
|---|---|
| A greater weight for every row | It would make each `HSET` queue for the node's pool, as entry 240 says. |
| **The leader adds to its load for the rows that a write is too short to name** | Chosen. Queues and links already hold back the others, and what an entry does is unchanged. |

Three nodes got 100 `COPY`s and 100 `DEL`s in one pipeline. Each figure is one run:

| | Refused at a node | New terms | Slowest `GET` of another client | Refused at a proxy |
|---|--:|--:|--:|--:|
| Before | 161, 90 | 3, 4 | 405, 385 ms | 119, 121 |
| After | 0, 0, 0 | 0, 0, 0 | 77, 81, 94 ms | 77, 73, 97 |

`TestALeaderBoundsTheMembersThatShortWritesChange` failed before, with 30,060 rows in an entry. One write may still change 20,000, which by that rate takes about 120 ms.

## What held

| Trial | Judged by |
|---|---|
| 243,000 random commands, in `ONCE`, `MULTI`, scripts and pipelines, at nodes and a proxy, in both versions of RESP. Names had 0 to 3,000 bytes, and hashes changed between their forms. There were 31 kills, stops, freezes, lost disks and kills of all nodes. | Each reply against Valkey 9's |
| Their backups and archives, restored to the same and to other numbers of groups, and then restarted | All fields and times to live against Valkey's |
| A million fields deleted, expired or replaced by `SET`; the leader killed at once; the key made again; a backup during the sweep | A scan after each of three changes of leader. The memory was all freed. |
| Lives of 1 to 30 ms, with `RENAME`, `COPY`, `PERSIST` and eight kills of the leader | No hash was ever partial, or had a field of an earlier life. |
| A follower that missed 200 MB, a hash's end among them; then a salvage from it alone | A map of all fields |
| `CANCEL`, resends, `WATCH`, the feed, roles, pools, reads past the limits within pipelines, and a full memory | The manual |
| 1b9dac7c upgraded one node at a time with lost disks, taken back, upgraded again and finalized, under old and new proxies and Go clients. Twice. | Counters had no gap or repeat, and no old command was refused. Scripts that call new commands got one reply from all nodes. |
| 1b9dac7c on a finalized folder, on an empty one, and restoring a new node's backup of level 10 | It exits with the reason, is not admitted, and restores it. |

Not tried: cuts of the network, power cuts, TLS, and folders from before level 10.

**A wrong guess.** The first comparison differed from Valkey within seconds. One of its scripts failed half-way, which Valkey does not undo.
