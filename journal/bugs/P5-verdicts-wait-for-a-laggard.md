# P5. If the majority needs a voter that is far behind, verdicts wait for its whole catch-up

**Expected to fail:** TestVerdictsDoNotWaitForAVotersSnapshot, TestVerdictsArePromptThoughTheSuccessorNeedsAVoterThatIsBehind.

**Also known as** K22 and history-5. A model that checked records of clients' requests saw verdicts after 2.9 s, with a voter that had missed 240 MB. The guarantees used to list this as a case in which no verdict can come in time. Nothing proves that, and [journal 101b](../101b-five-limits.md) has a design, which was [tried](#an-attempt-spurs), so the exception is gone.

Also found as W2. **Partly mended, and still open.**

**How it showed.** A node was cut off or frozen for a while. Just as it returned, others died, so that the majority needed it. It voted at once, and a leader was elected. Nothing was decided until it had fetched what it lacked:
744 ms for 800 MB over loopback, and 17 s over a link of 100 Mbit/s. It can happen at any election, and not only in a cold start.

**Cause.** The old term closes when a majority holds the new leader's first entry, and a voter can hold that only after all before it.

**Fix.** Two kinds of write never needed the term to close.

- A `FAILFAST` write that its origin has taken but never forwarded is `not-applied` after half a timeout, or when a new leader is heard of. It may have waited for room at the leader or in the lane, or have named a term that was over.
- If a question has waited half a timeout for its term to close, the replica answers for the writes that its outcome table shows as committed.

**Cost.** A pass over an origin's writes that are older than half a timeout, in each tick. A second lookup for each write in a question that has waited as long. No message or format changed.

**What is left, and why.** Take voters O, N and L. O led term 1, and is silent. N leads term 2 by the vote of L, which is far behind. N and L run alike in both runs of each case, until the verdict.

1. *N's log lacks the write.* In one run O never got it. In the other O appended it. N says `not-applied`, and dies before L holds its first entry. O returns, and L must vote for it, since O's log is the newer. O commits the write.
   So `not-applied` can be wrong, and `committed` is wrong in the first run.
2. *N's log has the write, and N has not heard that it committed.* In one run O counted N's copy and told a client, so `not-applied` is wrong. In the other O lost power before its own disk had the write.
   N says `committed`, and dies. O returns and is elected by L, and neither has the write. So `committed` can be wrong.
3. *The write is for term 2, or lacks `FAILFAST`.* Once N has it, it is in one log, and may commit or be lost with N. One without `FAILFAST` can never be refused, since another attempt may be open.

So with Raft's rules for logs and votes, no rule answers sooner. That does not hold for every protocol. In Multi-Paxos, L could accept the end of N's log and leave a gap before it, and a later leader would have to collect such ends from its voters.
That would replace the library's log, the election and the proof of rejoining, and was not tried. A half measure is worse: if L only promised to vote for no log older than N's, then O and L could elect nobody once N was lost.
Putting the election off until L has caught up would answer no write sooner.

**Tests.** TestAWriteThatIsKnownToHaveCommittedDoesNotWaitForALaggard, TestAWriteThatWasNeverSentDoesNotWaitForALaggard and TestAWriteThatWaitedAtItsOriginDoesNotWaitForALaggard fail without the fix.
TestVerdictsDoNotWaitForAVotersSnapshot and TestVerdictsArePromptThoughTheSuccessorNeedsAVoterThatIsBehind are expected to fail. The audit's plans `behind` and `narrow-behind` show it on real processes, and were not run again.

**Checked** by a model that did not write the fix, who found no wrong answer. A write is marked as sent in the only place that forwards it, and nothing clears that mark. A `FAILFAST` write shares no answer and is no part of a sequence, so no other proposal carries it.
Like every refusal at an origin, this one relies on the caller's word that no other attempt is open or committed. An early answer is only ever `committed`, from the table of a replica that has rejoined.
4,000 fresh seeds passed, with 37,715 such refusals and 410 early answers. So did 2,000 on a build that did both without waiting half a timeout, and had a window of 2 KiB.

**Tested** by a model that did not write the fix: the change was only read, and no fault was found. In two runs on real processes with 266 faults, no write that was answered `not-applied` took effect; a majority that needs a laggard was not set up on purpose.

## An attempt: spurs

We built a form of journal 101b's design on e8305d5b, in about 250 lines. **It was not kept.**

A leader that needs a laggard sends it the uncommitted entries. The laggard stores them beside its log, as a *spur*, and acknowledges them while it fetches the gap. The Raft library is unchanged.

1. A spur follows a committed entry, and has at most 4 MiB. It is part of the replica's stored state, until the log is as new.
2. The replica votes as if its log ended with the spur, and does not run for leader.
3. Without a leader, it hands the spur to the voters that hold the gap, as a tail.
4. Only a trusted replica takes one. Another may have lost its own copy of the gap, and must not count as mended.

| Check | Result |
|---|---|
| The two marked tests | Both pass. |
| Stories in which a write commits by a spur, and then its leader dies, or all lose power | The write survives. |
| The finder's script, on real processes and three cores, one run each | 16 of 200 verdicts are late, the worst after 618 ms. With 2f2402b1 it is 127 of 146, and 1,927 ms. Why any are still late was not found. |
| A story in which the laggards have restarted | Still 977 ms, by rule 4. |
| Seeds 1 to 600 | **In seed 399 the group elects nobody again.** Its leader lost its disk, and the only voter that held the gap was the one with the spur. Letting a voter join its own spur to its log mended that seed. |
| Seeds 601 to 2,600, with that rule | **Two more groups elect nobody,** in seeds 2061 and 2293. A spur committed the removal of the only other voter, so no member held the gap. Keeping changes of members out of spurs mended both. No further seeds were run. |

For these runs, the simulator's checks counted a spur as part of the log. They found no wrong answer.

**What stopped it.**

- **The proof cannot see these failures.** `proof/rejoin` knows a log only by its last entry, so a spur is an ordinary append to it, and the model needs no new step. It shows that any leader has every committed entry.
  It does not show that a voter which can lead still exists, since with whole logs that needs no proof. In two of the three seeds, committed entries were left only on a removed replica, which its node is free to delete.
  That takes a new invariant, that a majority of the present voters holds each committed entry, across changes of members and lost disks. We did not get that far.
- **The log repeats each group's state** in every record, at the start of every segment, and in the small reserve by which [a full disk](disks-1-a-log-filled-its-own-disk.md) frees itself. Spurs do not fit there, so they need records of their own (by reading).
- A lossy recovery would ignore a survivor's spur, and spurs have no fingerprints (by reading).

The bug makes verdicts late, with three of five voters down or behind. Each mistake in the fix stopped a group for good.
