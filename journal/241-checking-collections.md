# 241. Checking collections

Several families of commands will follow hashes. Each should cost one description, and not one addition to each of five harnesses.
So package `family` has, for each type, forms to draw commands from, and a model of plain maps that shares no code with `eval`.

| Check | Judges by | Reaches |
|---|---|---|
| `TestMembersHaveTheOrderAndRanksOfAPlainModel` | sorted slices | The base alone: ranks, ranges, parts, long names and undo, through a forecast 20 entries ahead; then a snapshot, other groups, and the sweep |
| `TestCollectionsReplyAsValkeyDoes` | Valkey 9 | Pipelines, transactions and scripts in both versions of RESP, with mistakes; a node and the proxy; kills, and a restore to other groups |
| `TestCollectionsAreForecastAndSaved` | a replica that evaluates every write whole | Sequences, scripts that fail, shortages, and deltas taken under writes |
| `TestCollectionsFollowTheirModelWhileLeadersDie` | the model | Six clients that resend under their IDs, on real nodes whose leaders are killed |
| The simulator's script `collections` | the model | Faults, resends, `CANCEL`, expiry, and the limits on outcomes |

The checker replays writes by position, as for pools, and the two now share that code. Expiry is the hard part: a client cannot know on which side of a deadline its write fell.
The checker follows both cases until a reply tells them apart. The option of giving collections no deadlines in the simulator would have left the endings unchecked.

Two planted bugs were each caught by about one seed in ten: a leader that lists members without its unapplied entries (8 of 71, by the comparison with whole writes),
and a `RENAME` that ends the rows (7 of 72). The second is the same on every replica, so it needs the model.

`chaos` has no collections. Its load is also that of the rolling upgrades, which begin at level 10, and a new kind of buyer would change the workload of those tests.

## What failed

- The first comparison with Valkey failed on `HSCAN key 0`. The form was meant to have the bad cursor `x`, which is also the generator's word for a float.
- The first run of the simulator failed on every long reply: a history keeps a digest of any value over 24 bytes.
- The comparison once left Valkey in RESP3 while a new connection to Verdict spoke RESP2.

None was a bug of the product.

## Tests that changed

`TestAScriptThatFailsChangesNothing` and `TestAScriptBeyondALimitAbortsItsTransaction` used `HSET` as a command that Verdict lacks. They now use `PFADD`, and demand the same.
`FuzzWords` checks encodings at the newest level, and not at level 0. `TestNoCommandRepeatedToItsLimitDoesUnboundedWork` and the tests of late plain writes have further cases.

## Valkey left a pipeline unanswered

TestCollectionsReplyAsValkeyDoes timed out once in CI, on its connection to Valkey 9.1. With no Verdict running, Valkey stopped in the middle of a pipeline in 6 runs of 21, some commands after an `XREAD` or `XREADGROUP` with `BLOCK 1`.
Valkey's pipelines now end at each such command, and none of 215 runs stopped. Verdict still gets each pipeline whole, and every reply is compared. TestAProxyWithATagRepliesAsOneValkeyDoes has the same change. A model that did not write the change found both as strict as before.
