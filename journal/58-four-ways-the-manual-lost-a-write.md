# 58. Four ways in which following the manual lost a write

A review of entries [56](56-vouching-incarnations-and-tombstones.md) and [57](57-the-operator-after-a-power-cut.md) wrote a failing test for each of four cases.
None was in the quorum rules. Each was an assumption that the rules make, and that an operator could break without being told. The options below were argued, not measured.

## 1. An empty node beside an old disk

Three of five nodes return from a power cut, one from an old copy of its disk. The manual said that replacing a missing node loses nothing. But the empty node is
a second lost disk. It made the fourth voter of a cold quorum, and a committed write was lost, even when `status` had just said `disk out of date`.

| Option | Verdict |
|---|---|
| Only change the advice | The replicas would still act against evidence that they hold. |
| Never count a blank voter short of all five | Safe here, but every power cut with a dead machine would need an operator's vouch, which assumes as much. |
| **Make the evidence binding** | Built. |

A replica without a leader sends its record of acknowledgements with its standing. One in doubt whose log is shorter becomes blank, durably, and drops its grant and its vouch.
The record holds only committed entries that were durable at the replica, so an honest disk is never marked.

- The standing carries the whole record, not only the receiver's part. So a candidate also has the evidence of a replica that cannot reach the old disk.
- A vote says where the voter's log ends. The candidate counts it as blank if that falls short of the record, whether or not the voter has heard.
- The node marks all its other replicas that are in doubt. `status` already called a disk stale in every group, and a quiet group may have no evidence of its own.
- The mark is a flag of its own beside `Blank`, so that `status` can still tell an old disk from a damaged one after a restart.

**What no rule can do.** If only the missing nodes saw the later writes, the survivors' disks are exactly those of a harmless history. The review's story for the simulator
was of that kind, and still loses the write. The story that we kept lets the survivors store their records first. The manual and `status` now say that an empty node is the one lost disk.

The test on real processes failed now and then within half a second: 8 of 60 runs on a busy machine, each with `connection refused`. It restarted a node and waited for the cluster to
look settled, which it does for one election timeout after a kill. It now waits for the node to listen, too.

## 2. The missing nodes return after a lossy recovery

Four of five return with their disks while the survivor is down. They are a cold quorum of the old group, and say `committed` to writes that are then lost. Nothing on
their disks can tell them, so the plan and the result of `recover` name them, and say to empty their folders.

**Guessed wrong.** We expected a node that knows of the recovery to stop them already. It did not, for two reasons. Nobody asked it before the election, unless a client's request was waiting. And a replica that hears of its
removal stays to vote until the group has had a leader for a while, because other members may need that vote.

Now a restarted replica without a leader asks one node outside the group on each tick. If the members that it hears of all have IDs half a million entries past its log,
they come from a recovery, and it is destroyed at once. A field in the membership would say so more plainly, but would change the snapshot's format. A node knows once it has the next map,
not as soon as `recover` returns. Our first test killed the survivor before that, and the old group revived. So this narrows the case, and emptying the folders closes it.

## 3. One clock dated a lossy recovery

The fence for request IDs came from the survivor's clock. Five minutes slow, and a lost ID was executed again; fast, and every hold expired. The simulator hid this by setting that clock right.

A median would do if enough machines were left, but there may be only one. So the operator's command sends its own clock, and the recovery is refused unless that and all nodes that answer
agree within the fence's margin of one second. It takes the latest of them, or the latest group time that any replica has seen, also in entries that it has not applied.
The simulator calls the same check, and sets clocks right only after a refusal. `restore` took the median of the new nodes, which is one clock if there is one node. It now makes the same check.

Clocks that are all wrong alike still pass, as when the command runs on the only survivor. The manual says not to do that.

## 4. An abandoned replacement displaced a later one

Incarnations came from the new machine's clock. A replacement that stopped before anyone heard of it could start again later, with a higher number than the one in service, and displace it.

Now the admitting node asks the others for the highest number that they know, picks a higher one, and has all that answer store it before it replies.
A stored number only raises the next one. It displaces nobody, since an empty node applies to several nodes at once and uses one answer.

Waiting for a majority would be simplest to argue. But two survivors of five must be able to admit a node, so that `status` can see it. So admission goes ahead with a warning,
and such a number takes a smaller step, which keeps it below the next that a majority chooses. Two cases are left, and the manual says to delete abandoned folders for them:
the *later* replacement is admitted by a minority that has not heard of the earlier one, or the nodes that stored the earlier number have lost it with their disks.

The review's story set the two numbers by hand, and the simulator does not run admission. Two tests of the server took its place.

## Also

A node that could not create a replica which the confirmed members listed wrote a tombstone for it, and called itself rejoined. It now asks again.
