# 14. Telling a torn tail from damage

**Problem.** A bad checksum at the end of a log is an ordinary power loss. Anywhere else it means that acknowledged writes are gone,
and a replica that cut its log there and carried on would vote as if it had never had them.

**Choice** (argued, then tested). One batch is in flight at a time, so a bad batch is torn only if no good batch follows it. Recovery reads on,
block by block, to find out. What a checksum cannot see is stated in the batch headers, at no cost in syncs:

| Loss | Seen because |
|---|---|
| the oldest segment | each batch names the oldest that is needed |
| the newest segment | a segment's last batch says that the next exists |
| the end of a file | each batch gives the file's least size |
| a snapshot | the log notes each snapshot's index before dropping anything for it |
| the last batch before a clean stop | `Close` writes two empty batches after it |
| any end of the log | `log/end` notes it and has a copy of the last batch, at the cost of a second sync beside each batch's own |

After damage to the log every replica is marked blank. It keeps its snapshot and the entries before the damage, and takes its ID, term and vote from
the last readable record. Its commit index comes from *before* the damage: a later one may refer to entries that overwrote those kept.
What is left is written to new segments before the old ones go, so a crash meanwhile loses no more. A bad snapshot blanks only its own replica.

**Limit.** Damage that takes out both the last batches and what `log/end` has of them leaves the disk as it was before they were written.
That is an old disk, which every start already allows for. See [S14](bugs/S14-zeros-passed-for-a-torn-tail.md).

## How it is tested

A random driver uses the store as replicas would. Before every write, sync, rename and removal, recovery's included, the test takes an image of the disk
as a power loss or a kill would leave it, opens that, and compares it with every state the group has been in.

Fourteen bugs were planted by hand, one at a time: missing syncs, stale segments accepted, pins off by one, and so on. Twelve were caught.
The other two (no sync of what a killed process left; old segments dropped before the rewrite ends) each got a test, and are now caught.

The tests found one real bug: the removal of a damaged snapshot was not synced, so it could return after a power loss.
They had mistakes of their own, corrected with the same seeds, steps and crash points (the second fix draws one random number fewer in each life, so the sequences differ):

- The model took a leader's snapshot for promised as soon as the record before it was durable, and so demanded the loss of durable entries.
- An image could be taken after a restart had finished, and be judged by the promises of the life before. All six failures in 25 runs were of this kind.
- One scripted case expected the wrong commit index, another looked for its entry in the wrong file, and a hook raced with a background goroutine.
