# 96b. The log holds effects, which the leader computes over its unapplied entries

## The problem

Two writes in three of a sale lose or delete, yet each took its whole command, with a value of 384 bytes, to five disks and four peers:
560 bytes of log and 2,280 between nodes. Five replicas hashed and evaluated it. A prototype that logged less had gained 38%.

## The format

A *decided* write is its hash, its reply and its effects: 31 bytes with its ID if it lost. It is admitted like a whole one, by its ID.
A write stays whole if its effects and reply are 128 bytes longer than it, as for a `GETDEL` of a large value. So commands must still be deterministic.

It is safe because an entry is applied only after the very entries that its leader held before it. The leader evaluates after it has stamped the entry, so it has the entry's clocks.

## Two rules for when the leader may decide

**A, the prototype's** (commit af00d2b9): only if no unapplied entry may change a key that the write reads. Nothing is speculated.
But a write that goes whole may change its keys, so the next on that key goes whole too. A busy seat stays so for as long as its crowd lasts.

**B, an overlay** (commit 5f6b3e47): the leader does to an overlay what every unapplied entry will do, the inherited ones too, and evaluates on that.
The overlay has the changed keys, the request IDs, the version counter and the clocks. Reads and answers never see it.

Five nodes and the generator on four cores of a busy machine, closed loop, three rounds in turn of 2.5 to 4 s. Every answer was checked.
The sale is `flash-sale` with 20,000 in flight. The crowd is `--workload hot-group --keys 21 --reads-per-write 0`, with 4,000: eleven free seats.

| | Thousands a second | Write p99, ms | Log, bytes a write | Between nodes |
|---|---|---|---|---|
| Sale, whole writes | 357; 403; 319 | 148; 100; 169 | 562-571 | 2,266-2,319 |
| A | 365; 427; 397 | 141; 79; 114 | 183-187 | 763-791 |
| B | 342; 337; 364 | 91; 93; 89 | 175-177 | 736-742 |
| B, with all below and other work on the log | 376; 396; 378 | 80; 89; 75 | 175-181 | 736-753 |
| Crowd, whole writes | 161; 149; 175 | 38; 49; 36 | 524-539 | 2,105-2,158 |
| A | 159; 145; 165 | 40; 50; 39 | 129-224 | 506-886 |
| B | 207; 215; 190 | 30; 28; 34 | 35 | 137-141 |
| B, with all below and other work on the log | 233; 287; 250 | 27; 22; 27 | 35 | 136-139 |

**B is kept.** It serves a crowd 30% faster than A, with a fifth of the bytes, and it also decides transactions, sequences and the general form.
The quiet 32-core machine was not free, so the prototype's 38% is not confirmed. On the sale these runs cannot rank the rates: A was ahead in all three, but runs of one binary differed by a quarter. B writes fewer bytes there too.

The log misses its bar of about 160 bytes. With one write in three storing a value, the IDs, hashes, keys and values alone take about 156.
A shorter length field would save 2 or 3 of the other 19, and was not built. Each disk takes 247 to 260 bytes a write, now that large batches have no second copy.

## What B does not follow

It gives up, and writes go whole until that entry is applied. Then it is built again from the state and the log. The causes are a shortage of room for outcomes, a seal,
a watch or a negative version of an absent key, and a read in a sequence that may not fit. Following those would have copied the bars, the watches and the creations.

A first design kept B's overlay with some keys marked as unknown. It was dropped before it was built: an unknown key stays so under a crowd, as in A,
and it trusts a command's declared keys, which a script need not keep to. An overlay that is exact or nothing has neither flaw.

So B does not yet let a script run at the leader alone. That needs the leader to wait where it now gives up.

## Replies that are longer than their commands

With the cap on stored replies gone ([journal 96](96-commands-make-effects.md)), one entry could store gigabytes before any shortage was noticed.

| Option | Result |
|---|---|
| A limit in the stamp, beyond which a write gets `OOM` | Not built. It refuses a burst for which there is room. |
| Count each transaction as its largest reply, 4 MiB | Not built. It allows a few in each round trip. |
| **The leader cuts its batch once unapplied effects and replies exceed their commands by 16 MiB** | Nothing is refused. An overlay that has given up goes on as an estimate, for this. A sequence cannot be cut, so it ends early by itself. |

## The outcome table and the keys

`BenchmarkSale` in `machine`, and `BenchmarkRead` in `kv`. Old and new ran at the same time on a busy machine, three times.

| Change, by itself | Gain |
|---|---|
| Decided in place of whole (one after the other, twice) | A follower's write from 1,450-1,473 ns to 797-918. The leader's from 1,644-1,682 to 1,925-2,269. |
| Prefetch the outcome table for an entry's IDs | A follower's write from 908-995 ns to 803-964 |
| Size a new bucket's index by the bucket before it | From 803-964 to 683-835 |
| The processor's prefetch for keys, in place of reading a byte of each line | A read from 260-264 ns to 227-238; a follower's write by 3%. On arm64 it was run only under emulation. |
| Decide the writes in sequences, and prefetch their IDs | Applying, from 25% of the servers' time to 19%, under one pipeline of `SET` and `GET` |

In a sale `kv` was then 13% of the servers' time, `machine` 3% and `eval` 0.6%, before the last two changes. Only the fetching of records had over 2%.

## What it costs

The leader evaluates and then applies, one after the other. One connection that alternates `SET` and `GET` on one slot waits for both:
113,000 to 123,000 pairs a second against 117,000 to 132,000 before, for the same processor time (three runs each, four busy cores).
Pipelined transactions, plain `SET`s and values of 16 KiB and 1 MiB did not differ from d6876b1 by more than those runs' noise, which was up to a third.

## Checks

- The simulator evaluates the client's command for each decided write that commits, and demands the same bytes. Three planted bugs are each caught within ten seeds:
  an overlay without unapplied entries, one without inherited entries, and one that shows expired keys.
- `TestDecidedWritesDoWhatWholeOnesWould` gives one machine a leader's entries, up to 30 late, and another the whole writes. It has repeated, expired and early IDs, shortages, seals, elections and refused proposals.
- The proof has no new step. [Its README](../proof/README.md) argues why; that is not machine-checked.

No test was removed, renamed or loosened. The new check of sequences was itself wrong at first: it recorded a refusal for lack of room as an outcome,
which the check of other writes does not, and so took a second refusal for a second decision (seeds 5163, 5280 and 5525).
