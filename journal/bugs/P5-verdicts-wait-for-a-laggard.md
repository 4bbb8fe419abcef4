# P5. If the majority needs a voter that is far behind, verdicts wait for its whole catch-up

**Expected to fail:** TestVerdictsDoNotWaitForAVotersSnapshot, TestVerdictsArePromptThoughTheSuccessorNeedsAVoterThatIsBehind.

**Also known as** K22 and history-5. A model that checked records of clients' requests saw verdicts after 2.9 s, with a voter that had missed 240 MB. The guarantees used to list this as a case in which no verdict can come in time. Nothing proves that, and [journal 101b](../101b-five-limits.md) has a design that was not built, so the exception is gone.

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
