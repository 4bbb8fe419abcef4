# S141. A lossy recovery that says `failed` can still have taken effect

Open. It is what [S140](S140-a-failed-recovery-took-effect.md) leaves, and is close to [L3](L3-old-members-after-a-lossy-recovery.md).

**How it showed.** Three of five nodes were down. The source of a recovery was killed just as it finished, and the command said `failed` for every group. The three came back, and elected a leader with the other survivor's vote.
When the source started, it superseded their replicas, and an acknowledged write was lost. With S140 mended, that happened in 4 of 7 runs that aim the kill at that moment.

**Who found it.** A testing model, on real processes.

**Cause.** The new history was durable at the source, and no other node had heard of it. The other survivor's claim bars a second recovery, but no vote.
By argument, a snapshot without a record does the same if the source has no whole replica to go back to, as in a recovery from a spare.

A model that did not write S140's fix showed another way, in three runs of three. The source first restarts without its `snapshots`, and is mended beneath that volume. When the volume is back, the snapshot without a record is kept, and supersedes the others. A start cannot tell that from [S21](S21-a-snapshot-without-records-passed-for-whole.md).

**What was tried.** A replica that a claim binds was made to take no part in elections. The test then passed. It was not kept:

- If the source died before it had written anything, four of five voters with their disks elected nobody, in all 10 s of a test with a grace period of 1 s. Without the bar they did within 2 s. The survivor cannot tell the two cases apart.
- So the bar must be lifted when the source answers, or is abandoned. That needs a new call, safe against a recovery that is still on its way, and a change to the rules of elections and their proof. It was not built.
- By argument, it does nothing if the returning nodes can elect without a survivor. That is L3.

**What to do.** After a `failed` recovery, [keep the missing nodes stopped](../../docs/operations.md#a-lost-majority) until its source is up. The `failed` line says so.

**Test.** TestNoOldGroupElectsWhileTheSourceOfAFailedRecoveryIsSilent is expected to fail.

Mended since, by [generations](../82-generations.md).
