# The sync mark

**The problem.** Six nodes in three zones, one zone off, and one other process killed and started at once: 32 of 64 groups had no leader until `recover --yes`.
Every start may be an old copy ([journal 02](02-rejoining.md)), so three of five replicas were not enough. Plain Raft would have served.

## The rule

A start may count towards a bare majority if it has a *proof*. It stays in doubt and rejoins by a barrier, just as one that an operator has vouched for ([journal 56](56-vouching-incarnations-and-tombstones.md) says why it may not simply be trusted). A proof has two halves.

**The mark says that the folder is what the last run on this machine left.** It is a file on a tmpfs, tied to the boot and to its own inode.

1. It has the end of each batch before that counts as durable, and the sum of each small file. Snapshots are covered by the log, which names the one that it needs.
2. A start that finds anything else, but for one more batch or write, empties the mark before it changes the folder. So an old copy has no proof at its second start either.
3. A replica is entered in it only while it is trusted.

**The fence says that no other run has counted since.** A copy can run on another machine, or with another place for marks, while the original lies beside its mark. No byte on that machine changes.

4. Such a run begins without a proof. The barrier of any start without one is a fence. Messages between replicas carry the latest, and a replica backs a barrier only once it knows that, and has put it in its own mark.
5. A proof holds only if its replica was trusted with a log that had reached the fence.

*Argument.* A quorum that counts a start without a proof is a trusted majority or one more than a majority. So it has a majority besides that start, and any later majority contains one of them.
That one knows the fence, or has lost its mark and counts for nothing, or has rejoined by a later fence. So the disk behind a proof that is believed lacks only what no quorum has counted.
`proof/sync_mark` and `proof/fences` check the halves (32 obligations, 1 s); that they add up to the guard of `vouch` in `proof/rejoin` is argued.

## The options

| Option | Verdict |
|---|---|
| A note of a graceful stop in the folder | It is copied with the folder, and a kill leaves none. |
| The mark alone, as first proposed | Believes an original whose copy has served elsewhere. Planted as "a start without a proof raises no fence". |
| Also the folder's inodes or change times | The original's do not change, nor do those of a volume that is rolled back. |
| Rely on the acknowledgements that peers record | They are a heartbeat old. |
| A higher incarnation at each start without a proof | It needs a commit in placement, or else a clock. An old copy cannot know how high to go. |
| A table of fences, one a member | Voids fewer proofs, but must be stored, and spread to new members and lost disks as incarnations are. |
| **One fence a group, kept only in marks** | Built. No format on disk changes, and whoever loses it gets a later one. The price: if one member starts without a proof while another is down, the second has none either. |

**Cost.** One `pwrite` to memory for each batch: 0.46 µs, beside a sync. A mapped file would save that, but turns a full tmpfs into a signal. Raft messages grow by the fence and a flag, usually 4 to 6 bytes.
Releases of level 8 skip that tail and keep no fence, so no proof is made below level 9.

Five nodes and their load on four cores of a busy machine, in turn; p50 and p99 of a write, in ms. Fences are sent in both columns.

| | `--marks none` | With marks |
|---|---|---|
| Data in memory, 20,000 operations a second | 1.9, 6.5; 1.8, 6.3; 2.0, 7.3 | 2.0, 7.8; 1.9, 6.9; 1.9, 7.5 |
| The same, with marks first | 1.9, 7.2; 2.0, 7.9; 1.9, 6.9 | 1.9, 6.8; 1.9, 7.0; 1.7, 6.3 |
| On a shared disk, 5,000 a second | 1.2, 4.9; 1.2, 4.9; 1.3, 7.1 | 1.4, 5.0; 1.2, 5.5; 1.1, 112 |

Whichever runs second has the higher p99. The cause of the 112 ms was not found.

**On real processes.** With two of five nodes down and 64 groups under load, a third was killed 40 times, and each time twice more during its start. It was always ready again, in 179 to 480 ms.
The audit's `bare-restarts`, `power-cuts` and `disks` had 266,000 calls, none wrong or late. A minute of chaos with the new faults passed every check that had a case.

## Wrong guesses

- **That the log's position is enough.** An old copy that is started grows, and every graceful stop ends with the same empty batches. So the folder has a random *chain* number, which any start that does not go on with the mark removes first.
- **That proofs and vouches add up.** A replica that is only vouched for has forgotten the fence. They are counted apart.
- **That any number of proofs may count at once.** Two folders can run elsewhere together, in a quorum of four. Both originals and the fifth voter then know no fence, and they lost a write in the simulator,
  though two old copies were safe within the grace period. So a bare majority takes one proof at once, and more only after the grace period. Four of five need not wait.
- **That the boot ID covers a restored machine.** One that is resumed from a snapshot of its memory, taken while the process was down, has its old boot and mark. Its clock is then set, which moves the time of its boot and voids the mark, or it is behind, and a peer's clock that is 5 s ahead voids the proof.
- **That a learner does no harm.** Its start is a fence, which could race with a voter's rejoining. The leader puts it off for up to a timeout.

## What cannot be told apart

- A copy that an operator vouches for in a bare majority, whose original later starts beside the voters that missed all that. They see a zone down and one restart. The operator's word now covers it.
- A snapshot of a machine's memory that is resumed within 5 s, or among clocks that are all as far behind. Snapshots of memory were outside the model already, but only for a running process.

## P2

Both side cases are gone where all the restarts were of processes: the same two stories pass with marks (TestVerdictsDoNotWaitForALostVoterAfterARestartOfProcesses). After a power cut they stand.

## The simulator

It runs the real mark over a file in memory, and keeps the truth beside it; the check `proof` compares the two. Ten planted bugs are each caught by a story.
Two new scripts play the old faults and the long pause with marks, and add restarts in a bare majority and runs elsewhere. Their first 5,000 seeds failed in three ways, all in the simulator:

- Its invariants called every disk that is put back lost, even the very disk that the node had left. Now a start with a proof is intact if its chain is the last that was admitted. The fence's planted bugs are caught by just that condition.
- `late-write`, at seeds 309 and 987: a process that was paused before its first turn had no pulse, and so missed the pause. A real one beats in `Watch.Start`. The simulated one now beats at its start too.
- `liveness`, at seed 3158: the long pause sprang while its script waited for every node to run. It is now disarmed before that wait.

A later run found a bug of the product that has nothing to do with marks. A node started while it was cut off from its leader, so the first round trip that it timed had waited through the cut.
Leases allowed for that distance, and a plain write was executed after 764 ms. They now allow for no more than a quarter of the election timeout, which is the longest trip that the fault model has.

## Tests that changed

| Test | Change | Why |
|---|---|---|
| All that use `local.Kill`, `Restart` or the audit's `kill` | The mark is dropped too | They stage a machine's crash, as before. `KillProcesses`, four new faults of chaos and the plan `bare-restarts` keep it. The new faults change what a seed of chaos draws. |
| TestRecoverAfterOneRestartTooManyLosesNothing | The restart drops the mark | Otherwise there is nothing to recover. |
| TestCanStopTellsBeforehand, TestEnough, the codec's samples | New fields, and new cases | |
| P2's two stories, TestRandomRunsWithBootClocks | Their bodies are shared with new tests | The steps are the same. |
| The simulator's invariants, pulse and `pauseOne` | As above | Runs without marks have no proofs, so their invariants are as they were. |
