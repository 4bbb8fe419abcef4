# 51. Transactions

## The problem

Verdict had no `MULTI`, and answered it with an error. Clients do not wait for that answer. So `MULTI`, `DECR s`, `DISCARD`
decremented `s`, and redis-py's default pipeline applied its writes and then raised "unknown command 'EXEC'". A retry applied them twice.
`TestDiscardedCommandsHaveNoEffect` and `TestTransactionsOfStockClients` failed in just those ways before this change.

Queuing commands and sending them as one write is simple. Two things are not: the reply, and the watch on an absent key.

## The reply

Every answer for one ID must have the same result. An outcome is a row of 32 bytes with one integer, and a transaction's reply can hold values.

| Option | Why not, or why |
|---|---|
| Keep it as a sequence's transcript is kept: 10 s, in no snapshot | After a restart a committed transaction has no result. |
| Store it, and drop the oldest when the store is full | The answer is then `committed` with an error for a result. Everywhere else that means "nothing changed", and to a plain `EXEC` it is just an error. It is the reported bug again. |
| **Store it as long as the outcome, and refuse a transaction whose reply might not fit** | Chosen. The bound shows as an error before anything is executed, and the promise needs no exception. |

To refuse first, the size must be known first. We compute an upper bound, and do not execute and undo: versions, timers and open snapshots would all need undoing.
The bound is exact but for 44 bytes a read, unless the transaction reads what it wrote.

The price is a rate. A group takes 64 MiB of large replies in a retention period, which at five minutes is about 220 replies of 1 KiB a second. Two things keep ordinary work
clear of that. Replies of up to 256 bytes, which covers 21 writes, do not count; like outcomes, they are bounded by rate and by the memory limit. And a transaction that only reads
goes as one read, and stores nothing. A plain `EXEC` holds its room for the whole period too, though only its node knows the ID. Giving it back sooner would take another entry.

A stored reply (`command.Response`) describes itself, since `FATE` must show it without the commands and in either version of RESP. The store knows only positions and bytes, so scripts can use it.

A client cannot know the size of what `FATE` will bring: 10,000 copies of one ID could ask for 40 GB. So a response may be left out of any answer, while the outcome always has its size.
The connection then asks for it once that call is the next to be sent. It asks as `FATE` does. Proposing the write again would have been less code, but a `FAILFAST` write that had
committed could then have been told `no-leader`. [Journal 67](67-room-for-answers.md) found faults in both the bound and the fetch, and replaces them.

## The watch

A present key has a version, which never repeats. An absent key has nothing to show that it was created and deleted again.

| Option | Why not, or why |
|---|---|
| Fail if any key of the group was created since | A group in a sale takes 6,000 holds a second. No watch would hold. |
| The same, for each of 4,096 hashed buckets | `WATCH` stays a read. But every hold pays a store to memory, and by calculation 0.8% of watches of 5 ms fail for nothing, and 78% of those of a second. |
| Keep a tombstone for each deleted or expired key | Every release and expiry costs memory, whether anybody watches or not. Expired keys are reclaimed at different times on each replica. |
| **`WATCH` goes through the log, and lists its absent keys** | Chosen. It is exact, and a group with no watches pays one test of a length for each write. `WATCH` costs a round with a sync, and needs the writer's role. |

A watch takes a version of its own as its token. Without that, a key that was watched, deleted and watched again by another client would look absent since the first watch.
Writing a key removes it from the list. The list is bounded, and a key that is missing from it fails its watch, which is always safe. So does a token from before a restore:
its owner may have read a write that was lost.

The ID's hash leaves out the watches. They differ on each connection, and a resent transaction would otherwise be told `IDREUSED` although it had committed.

## Where we differ from Redis

- A refused `WATCH` aborts the next `EXEC`. In a pipeline it would otherwise run unguarded.
- An option that Redis has and Verdict lacks aborts the transaction. As an error in the reply, it would let the other commands run without it.
- Commands that span slots or change the connection, such as `DBSIZE` and `HELLO`, abort it too.

## What was measured

`TestTransactionsReplyAsInRedis` sends 800 random transactions to Verdict and to Redis 7.0, and compares every reply. In its first run, `TestTransactionsApplyOnceAndWhollyWhileLeadersDie` executed
20,217 transactions from 48 connections through six kills of the leader, and each was counted once. The rates in the tables above are calculated, not measured.

The plain path gained a few branches. In three alternating runs on a busy machine, `BenchmarkPipeline` took 695 to 723 ns a command before and 530 to 768 after,
and the smallest case of `BenchmarkApply` 441 to 466 ns before and 442 to 462 after. That shows no difference, but could hide one of several percent.

Seven bugs were planted by hand, and the tests caught each: no token of its own, a write that leaves the key listed, a token from before a restore, no responses in snapshots,
watches in the hash, watches ignored, and a transaction applied again. One real bug came from reading: `FATE` judged its reply by the stored size, where an error takes three bytes.
