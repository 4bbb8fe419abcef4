# 292. Sets, bits and `struct`

Sets needed nothing new of [the base](240-collections.md): a member is a name without a payload. Their unions reuse those of sorted sets, and `ZUNION` now takes a set, as in Redis.
[The results](../results/collections.md) have the rates.

## Decisions

**`SPOP` draws from the request's ID and the group's version,** as `HRANDFIELD` does in a script. Redis logs an `SREM` in its place. Here a replica may evaluate the command itself, so the draw must follow from the log.
Popping the first in the order of hashes would be simpler, but a raffle would then favour the same names each time. The price is a search by rank: `SPOP` has 0.55 times the rate of `SADD`, against 0.7 in Valkey.

**`SADD` has lost if it added nothing,** unlike `HSET`, since programs use it as a claim. It then writes nothing, so no watch fails. An empty reply of the kind `Set` has lost, which needed no new code among the 32 of an outcome.

**A bit is written as `SETRANGE` writes a byte,** by a patch of only the bytes that it touches. So the log stays small, and nothing new is stored.
But a write to 1 MiB runs only 2,100 times a second, against Valkey's 119,000. `SETRANGE` has the same rate. The guess is the feed, which copies the whole value; that was not profiled. Not mended.

**`BITCOUNT` of 1 MiB** first ran 2,600 times a second, with a test of bounds for each word. An inner loop over words gave 5,900.

**`struct` depends on the level,** since a replica of the last release would fail the script. Every NaN packs to the same bytes, since processors differ in its sign.

## Checks

Both families are in `family.All`, so the comparison with Valkey, the simulator and the checker run them. A generator has two keys for each type, so each earlier family now gets a fifth of the commands, and no longer a third.
For that, the model's `SET` now keeps its value, and its `ZUNION` takes sets. Valkey cannot judge which member `SPOP` takes, so the model removes what the reply names, if that is a fair sample.

The model's first fields had up to 64 bits, and the simulator failed within seven seeds. The model was wrong: a script rounds an integer to 53 bits, in Valkey too. Wider fields are now compared with Valkey alone.

Where Redis 7.2 and Valkey 9.1 are known to differ, we follow Valkey: `BITCOUNT` takes a start without an end.
