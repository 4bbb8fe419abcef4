# audit-3. One clock that was 6 s fast made another node's restart stop half the groups

**Who found it.** A model that checked recorded histories under disk and clock faults.

**How it showed.** Two of five nodes were down, and a third had a fast clock. A fourth restarted with its sync mark, and 33 or 34 of 64 groups waited for an operator.

**Cause.** A machine that is resumed from a snapshot of its memory has its old mark, and shows only by its clock. So any one peer whose clock was 5 s ahead ended a proof.

**Fix.** A resumed machine is behind all who have stayed up. So the proof now stands while one such peer agrees.
So does group time, on a leader's heartbeat. Until one agrees, the proof is only withheld. The first fix lacked [both](fences-1-a-restart-was-deaf-for-a-second.md).
A reply without a proof would raise a fence, so a start first ignores a peer that disagrees, for five election timeouts at most.
The start goes by its clock as that was at the first message, since a resumed machine may set it during the wait.

**Cost.** A restart whose own clock is over 5 s slow rejoins up to a second later. With three replicas and one down there may be no second opinion, and the group then [waits](K18-a-bare-majority-waits-for-an-operator.md).

**Test.** TestOneFastClockDoesNotEndAnothersProof fails without the fix. TestAMachineThatIsResumedFromASnapshotHasNoProof passes unchanged. The proofs have no clocks.
