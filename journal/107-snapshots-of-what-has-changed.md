# 107. Snapshots of what has changed

## The problem

The log can be cut only behind a snapshot of every group, and a snapshot held the whole state. A sale's 5M keys are 2 GB on each node, and few of them change.
So either the log was short and snapshots took the disk's bandwidth, or it was long and took space and the time of a start. [Journal 37](37-the-disk-has-one-queue.md) chose a log of one to four times the data.
With effects in the log ([96](96-commands-make-effects.md)) and its copy still there, a write cost each disk 458 bytes, and five nodes had 25 GB of files after 30 s, still growing.

A prototype wrote only keys with new versions. It kept no base and could not restart, but took write p99 from 161 ms to 58.

## Options

All but the chosen ones were only argued.

| Question | Option | Why, or why not |
|---|---|---|
| Where deltas go | A file for each | Retiring, setting aside and the list of needed snapshots all rely on one name for a replica, and on one rename. |
| | One delta since the base, replaced each time | It rewrites every live outcome at each cut. With a long retention those are most of the state. |
| | **Appended to the replica's file** | Every reader of that file gets them through `snapshot.Reader`. |
| How a part commits | A trailer | A streaming start would apply a part before it knew that it was whole. |
| | **A head, written after the part is synced** | A crash leaves no head or a whole part, so a bad part behind a good head is damage. A lost head looks like the end of the file, and the log notices that, as it does an older snapshot. |
| Which keys changed | A list, or a mark on each page | Every write would pay. Changes are scattered, so most pages would be marked anyway. |
| | **Scan the versions** | The snapshot's own cursor does it, with one more comparison. |
| Deletions | The deleted keys | A seat that is held and released a thousand times is listed a thousand times, or needs a set. |
| | **The hash and version of each saved record that is overwritten or removed** | 12 bytes, once for each record. The loader can then demand that each one is there, and that no key comes twice. |
| Merging | Read the chain, and write it again | The state is in memory. **A whole snapshot is the merge.** |

Expiry needs no item: the loader frees what the delta's clocks have passed. Outcome rows and responses are only appended, so a delta has those after a count. All else is small, and is repeated.

**One rule covers every failure.** The state remembers the index of the last snapshot that was begun, and the disk takes a delta only if its file ends at that index. So a whole snapshot follows
one that failed, a peer's that was saved and not installed, and a file of an earlier format. The file's last head is read back before each delta, in case a volume has been mounted over it.

**Bounds.** A file is rewritten when it would pass one and a half times its state, or 64 parts. Near a disk's limit for data there are no deltas, since [that limit](91-a-full-disk.md) has no room for stale bytes.
The log's budget is 256 MiB, or an eighth of the snapshots so that the scan stays cheap. If most keys keep changing, deltas save nothing. The pacer then holds snapshots to three quarters of the log's rate,
and the log runs over its budget to about four thirds of the state, which is the old design. That needed no code, and the budget's rule by the log's rate is gone. It was argued, and not measured.

## Results

`flash-sale` with a retention of 30 s, five nodes on one quiet 32-core machine, a closed loop of 20,000. Bytes are those that the processes wrote to the device, for each write and node.

| 5M keys | Seconds | Bytes a write | Of those, snapshots | Files, GB | Write p99, ms | Operations a second |
|---|--:|--:|--:|--:|--:|--:|
| Whole snapshots, and the log's copy | 30 | 458 | 121 | 25.5 | 67 | 1.41M |
| Whole snapshots, three runs | 30 | 416; 349; 325 | 246; 172; 148 | 25 to 26 | 137; 29; 25 | 1.15; 1.44; 1.58M |
| Deltas and a log of 512 MiB, in turn with those | 30 | 311; 301; 302 | 134; 125; 126 | 16.4 to 16.7 | 67; 46; 58 | 1.36; 1.49; 1.54M |
| The same | 91 | 288 | 108 | 19.1 | 32 | 1.40M |
| **Deltas and a log of 256 MiB** | 60 | **285** | 108 | **17.4** | 34 | 1.58M |
| That with 500,000 keys | 40 | 250 | 89 | 5.0 | 21 | 1.76M |

The bars were 280 bytes, 18 GB, and a p99 near that with 500,000 keys. Only the space is met. The first pair of runs had a busy host.
**The prototype's gain in p99 did not come:** at this rate, without the copy, whole snapshots no longer overload this disk.

The log is 169 of the 285 bytes. Deltas alone are about 61: 32 for the outcome, and the rest for keys. The first ten seconds also save what the stocking left in the log, and the last twenty see the first hot groups rewritten.
**A longer sale will cost more.** Each stale byte is in the end paid for twice, so we expect about 350 bytes once every group is rewritten in turn, and files of 16 GB on average and 19 at worst.
Half of those stale bytes are expired outcomes. Files of their own, deleted by date, would save about 65 bytes, but give a replica several files. That was not built.

One node with 64 groups was killed under load, and started again. These are single runs on the same machine.

| Data | Snapshots | Log and snapshots, GB | Seconds to open | Start's memory, against serving |
|---|---|---|--:|--:|
| 400,000 keys of 1,000 bytes | whole | 1.36 and 0.44 | 1.20 | 0.56 |
| | deltas | 0.40 and 0.60 | 0.59 | 0.56 |
| 5M keys, 15 s after they were loaded | whole | 2.81 and 1.65 | 2.77 | 0.89 |
| | deltas | 2.07 and 1.93 | 2.77 | 0.90 |

That is 1.3 to 1.5 s for each GB of keys, where it was up to 3; the bar is 1. Just after a bulk load nothing is gained. All its keys are new, so we take it that the pacer had let the log run over.

## What went wrong

- In the first comparison every run with deltas had seven elections and a worse p99, and no run without them did. We suspected the truncation of old files.
  The elections were the balancer's, and came in later runs with and without deltas alike. The worse p99 of those three runs was not explained.
- The loader first kept a list of the keyspace's fields across a delta. Pools then added a tree of holds, which would have been dropped. It now keeps the keyspace, and clears the two parts that a delta repeats.
- A test that changes each byte of a delta found that a wrong salt was accepted.

## A log that was away in a lossy recovery

A node whose `log` volume was away retires only its snapshot ([82](82-generations.md)), and used to drop that log when it came back. Now that start first saves its entries as an `.unapplied` file, and fails if it cannot.
They are not replayed onto the retired state. Its keys have aged while the replica was halted, so an effect could meet a key that has expired. So the data is kept, but no command uses it.

## Tests

Five random tests of crashes, kills, damage and unreadable files run again with deltas, as TestWithDeltas. Others crash at every step of deltas with real keys, take the room away at every step, and damage each part of a file.
The model test of the state has a variant that restarts from chains. The simulator's disk takes up to three deltas in a row, and checks every snapshot against the true state.
On ext4, three nodes lost nothing in eight power cuts among deltas. Six faults were planted by hand, such as each missing sync. Five were caught, and the sixth got a test.

| Test | Change | Its scenario |
|---|---|---|
| `TestBudgetWeighsWritingAgainstReplay` | It has the new budget's figures, and no rate. | The same |

A bit that rots in a busy group's file used to be overwritten at the next cut. It now stays until the file is rewritten, and a start in that time finds a damaged snapshot.
