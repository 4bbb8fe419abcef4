# consensus-3. One restart, while dead nodes were drained, stopped groups until an operator acted

**Who found it.** A model that tested the consensus core, on real processes.

**How it showed.** Two of five nodes were dead, and were being drained. One other process restarted, with its sync mark. Between 3 and 43 of 64 groups then had no leader until `recover --yes`.
With one node dead, a restart just as an empty node was admitted stopped all of them.

**Cause.** A group had [one fence](../132-the-sync-mark.md). Any start without a proof raised it: a new learner, an empty voter, or a rebooted one that showed up for a moment.
That ended the proof of a voter that was down, although the fence said nothing about that voter's folder. With a minority dead, nothing could commit without it, so it could never pass the fence.

**Fix.** From level 10, a start's barrier is a fence for that replica alone.

- All fences travel together, on the messages that carried the one, and the mark keeps them all.
- With one fence, a replica that had lost its mark made up for that by its own, later one. Now it learns the others from its leader, before it is admitted.
- So a leader must know them. It does if its electors are a trusted majority, or would be enough by their proofs. Otherwise, as after a power cut, its first barrier is a fence for all.
- A proof now says up to which entry it holds. It used to be struck whenever the receiver knew any later fence.
- Once every member has passed the fences, the leader folds them into one, so a whole group sends no list. Beyond nine, the oldest is folded. A higher fence is always safe.

The same reading showed a second way into the wait. Voters that [give up their trust](P2-a-voter-lost-in-a-cold-election.md) because all five are present counted as proofs, of which a bare majority may have one. If the two newcomers then died again, the three stopped. They now count as what they are: voters that have stayed up.

| Other options (argued, not built) | Why not |
|---|---|
| No fence for a learner until its promotion | Leaves the empty voter and the rebooted one. |
| No fence for a blank start | An empty folder can run while the original lies beside its mark. That needs a fence like any copy. |
| A fence counts only once it has committed | Needs a second round before each admission, and a rule of its own for elections. A voter that is down while four others commit it still loses its proof. |

**Why no seed met it.** Every script ended its faults before it demanded progress, and with all voters back no proof is needed. The spell of restarts in a bare majority judged only safety, and changed no members.
It could not have demanded more, since three in ten of its starts were reboots. The story about a learner started it together with the voter, which the leader's `putsOff` covered.

**Cost.** Until a cluster is at level 10, it has the bug. While a member that is down keeps the fences from being folded, each message between replicas is longer by about 8 bytes for each, nine at most.
A mark grows by 64 bytes for each fence that a group has had at once.

**Tests.**

- TestAnotherStartDoesNotEndTheProofOfAVoterThatIsDown has the three kinds of newcomer. Each fails with one fence for all.
- TestRandomRestartsWithAMinorityLost keeps a minority down, lets it flicker, changes members, and demands a commit after each restart. With one fence, 153 of 300 seeds fail. With the fix, 6,000 pass.
- The stories and scripts of the sync mark now run at both levels. TestAVoterThatHasLostItsMarkStillCatchesAFolderThatHasRunElsewhere and three planted bugs guard the new rules.
- `proof/fences` now has elections, and what a leader knows. It still has five fixed voters, so fences across changes of members are only argued and simulated.
