# 104. A backlog has its verdicts in time

**The problem.** A write without `FAILFAST` may have another attempt anywhere, so no node could refuse it. A backlog of them could only commit, however long that took ([F7](bugs/F7-writes-that-wait-for-admission.md), [N6](bugs/N6-a-leader-deposed-for-its-backlog.md)).
And each origin sent a new leader 12 MiB on trust, so anything that might have ended the backlog waited behind that.

Figures are from `verdict bench faults backlog`: the last verdict, in ms after the election. Five nodes and the load share four cores of a busy machine, unless a table says otherwise.

## What to do with the excess

| One group | 100,000 writes | 4,000 of 64 KiB | |
|---|--:|--:|---|
| Commit all, as before | 660, 1,127 | 2,038, 2,109 | |
| Leave the excess unread | 840 | 1,892 | Built, in two lines. The client waits just as long; the node only stops counting it. |
| **Cancel each by its ID** | 323 to 380; once 467 | 289 to 350 | Chosen. The 467 was beside the 1,127 above, and only 15,235 committed. |
| A cutoff by date, at its very best | 217 to 248 | | Only its bound was built: the origin refused on its own word, which is unsafe and costs nothing. |

A cutoff by date is one entry that voids every unused ID in a range of dates. A prototype on d6876b1 took 380 to 416 ms for 100,000, and 677 to 783 for 400,000. Cancelling by ID took 1,246 for 200,000 and 2,345 for 400,000, in one noisy run each.
So the cutoff would be about 100 ms sooner at 100,000, and reach two or three times as far. We chose against it for these reasons, which are argued.

- It voids IDs that nobody has sent yet. A gateway with a slow clock is refused while its dates cross the range. If the backlog has IDs that are dated ahead, all gateways are, later. Those IDs would need cancelling one by one anyway.
- It is a new rule of the state, in `Lookup`, the leader's overlay, snapshots and the proof. The bars of [journal 93](93-a-budget-for-outcomes.md) could carry it, but they cover a whole second, which would include the present. The mark forgets, so it gives `EXPIRED` and no verdict.
- A cancellation is a `CANCEL`, which all of those have. It serves origins without a replica, transactions and IDs that are ahead with no further code.

Neither helps a write that is still unread by much, since it must be read to be answered. A node reads up to 512 MiB for groups without a leader.

A cancellation carries the hash of its write. Without that, another command under a used ID would be told `committed`. A plain write that has no ID yet is refused at its origin.
The Go client takes a new ID if it made the old one. The proxy did so already.

## When to begin

An origin forwards for as long as the rest may yet commit in time, and then until one more round, and the cancellation of all that is unsent, would end after 1.625 timeouts. It goes by its own speed since the election, so it assumes none, but for a cancellation costing half a small write.

| Tried | Result |
|---|---|
| A fixed time for each write, as in the prototype | Argued only. An origin sees one group, and not the 63 others that share the processors. |
| Time for what is outstanding: the credit's span | Of 20,000, only 16,897 and 19,608 committed in two runs of four. An idle leader's span is far longer than its rounds. |
| The same by the average speed | 19,178 in one run of six. While a credit doubles, half of all work is outstanding. |
| The latest round, and 1.75 timeouts | All 20,000 in 8 runs of 8. But on the loaded machine below, 17,400 to 18,700 in five runs of six, where all had committed in time in four before. |
| **The same, unless the rest may yet commit** | Chosen. With two busy loops on the four cores, all 20,000 committed in two runs of six, and 9,958 in the worst; no verdict was late. It was not compared with the row above under one load. |
| Cancel whatever is unsent then | A lone plain write that waited for a recovered group's date was refused. Now only a write that lacks credit or room is. |
| Decide anew at each resend | A grant arrived, and 500 kB of cancelled writes were sent whole, which filled a narrow lane for ten seconds. The decision now stays. |

On four cores of a 32-core machine whose other cores ran two overloads, three runs each, before that last change:

| | Before | After | Committed |
|---|--:|--:|--:|
| 20,000, one group; 64 groups | 251-751; 214-851 | 235-265; 263-335 | 17,422-20,000; 18,070-18,738 |
| 100,000 | 1,075-1,148; 1,463-2,367 | 381-472; 467-584 | 12,170-20,259; 17,365-30,879 |
| 4,000 of 64 KiB | 1,970-3,429; 2,545-2,640 | 368-402; 368-416 | 425-541; 516-857 |
| Beside them, a kill at three times capacity: late verdicts | 0, 1,336, 214 | 0, 0, 0 | |
| A closed loop, 1,000 a second (six runs) | 257-427 | 317-412 | |

**So the bars hold only if the four cores are free.** A slow first 150 ms is taken for the leader's speed, and then writes are cancelled that could have committed. The cutoff by date would leave more margin, and is the next thing to try.

## Credit from the leader

Each ledger has a `flow.Governor`, and its answers carry the grant. An origin keeps what it has earned through a failover, and adds its round trips to the span. Questions and cancellations are free.
The fixed 12 MiB now bounds only the room for answers. The limit of 16 MiB on an origin's writes is gone, and so is the rule that held a large forward while its lane was full.

- We first gave leaders four times a node's usual trust. On lanes of 80 Mbit/s the simulator's verdicts were then late.
- A write that was only asked about, after a slow round, neither used nor earned credit. A closed loop with syncs of 50 ms then served 54,000 a second, against 191,000 before. Those builds differed in other changes too.
  Since that was mended it has served 181,000 against 185,000; on one group, 136,000 against 135,000; with 20 ms between zones, 196,000 against 190,000. Those are single runs.
- **The cost:** a burst from idle takes several rounds where it took one. So does a backlog, and over long links some of it is cancelled that could have committed.
- **It is not less code.** This entry adds about 200 lines in all, of which the credit has about 65 beyond what it replaces.

## A resend in flight

A map of the ledger's IDs would cost every write an insertion and a deletion. The leader's overlay has those IDs already, so the leader leaves out of an entry any write that the overlay is sure would not be executed.
The ledger then answers that entry's writes from the table. If all are left out, the entry holds only its stamp. The gain in time was not measured; in the simulator, four copies at four nodes cross to each follower once.

## What is left

Two limits are in the guarantees: the count, and one credit's time on a link. N6 keeps its other two parts, `EXPIRED` in a very long backlog and a leader deposed for a shared queue.

## Tests that changed

| Test | Change, and where its scenario lives on |
|---|---|
| TestVerdictsArePromptThoughLanesAreFull | It was expected to fail. Its lanes carry 10 kB in a timeout, which is below the stated limit. TestVerdictsWaitOnlyForOneCreditThoughLanesAreFull has the same story, and allows two crossings of one first credit besides. TestWhatCannotCommitInTimeIsCancelled holds two timeouts on lanes within the limit. |
| TestABacklogOfLargeWritesIsDecidedWithinTwoTimeoutsOfANewLeader | It has lost its mark. |
| TestTheFloorWaitsForABacklogAndThenCatchesUp | It demanded that a backlog commit after an election. A write may now be cancelled then, and still may not expire. |
| TestAFloodIsRefusedWhileAReplicaRejoinsBehindIt | It demanded a refusal within 10 ms, which the 16 MiB gave. It now allows the promised election timeout. |
| TestTwentyThousandPendingWritesAreSettledByOneEntry, TestAResendOfACommittedWriteDoesNotWaitAtANodeWithoutAReplica | They relied on 12 MiB of trust. Their origins now earn credit first, and the checks are the same. A resend does wait in a burst from idle. |
| TestNoWriteExpiresInALongBacklogAtTheMemoryLimit, TestNoWriteExpiresInALongBacklogOfABusyGroupAtTheMemoryLimit | Their five keys are now written beforehand. The fifth write had begun to wait for credit until the limit was reached, and got a true `OOM`, which the check of histories does not know. |
| TestAQueueEndsAPlainWriteOnlyIfItsClientHangsUp | Its write had come to wait at the origin, so it missed a planted bug. It now also runs with credit, and so with the write in the lane. |
| TestClientsThatHangUpDuringAnOutageDoNotExhaustMemory | Its last write is at the end of a backlog, and may now be cancelled. A further one must commit. |
| The tests that use `newBusy` or `expectEmpty` in `origin`, and the one in `withdraw_test.go` | The origin gets a wide grant first. They check that no credit is held at the end, in place of the count of bytes that is gone. |
| TestDecidedWritesDoWhatWholeOnesWould | The machine that takes writes whole gets those that were left out last, and must end with the same count of outcomes too. |

`verdict check` now holds any `cancelled` to be void for good, and the audit's `cancel-cause` asks for its cause.

## A new leader's own origin started from nothing

Timed in turn with d6876b1 at 700,000 a second, failovers had become slower: the slowest write after a freeze took 131 to 146 ms, against 100 to 105. Writes trailed reads by 20 to 35 ms, which they had not before.
Clients turn to a new leader at once, but its origin had earned no credit as a follower. It began with 36 writes, and doubled that in each round.

| Slowest write, ms; the worse of two faults in each run | Killed | Frozen |
|---|---|---|
| Before (six runs) | 115, 100, 133, 128, 106, 90 | 173, 163, 180, 169, 165, 149 |
| A fixed 8,192 more for the origin at the leader | 77, 92, 80 | 132, 106, 119 |
| **It inherits what its replica has lately applied, up to 8,192** | 79, 80, 88 | 108, 135, 113 |

The fixed amount rested on a wrong guess, that such writes cross no link. They are replicated, and TestVerdictsWaitOnlyForOneCreditThoughLanesAreFull failed at once. What the group has lately carried is evidence of what it can carry.
Reads are now the slowest, at 117 to 137 ms after a freeze, where d6876b1 had 99 to 112. The client's own credit may start as slowly at a new leader; that was not traced.
