# Say only what is known of an ID

## No estimate of the floor

**The problem.** Two promises could not both be kept: a node refuses a `FAILFAST` write by itself, and an expired ID never gets `not-applied`.
So every node kept a bound on the floor, from three clocks. When the bound was too low it broke the second promise (A61). When it was too high or missing it broke the first (A51), or withheld a `FATE` that it knew (A131).
A61's entry shows twins that no node can tell apart. And the bound protected only a caller who had vouched wrongly, whom a young ID misled just the same (E3).

| Option | Why, or why not |
|---|---|
| Poll a majority before each refusal | Built for A61. A node without a majority then refuses nothing: `unknown` after 0.4 s, against `not-applied` in under 1 ms. |
| Answer with the error `NOTREADY` | It is true, but every gateway that speaks `FAILFAST` would have to change, and learns nothing more. |
| **Keep the reply, and say that it speaks for the attempt** | Chosen. The caller has always vouched for the rest. |

A replica answers `FATE` for a closed term by its own table and its own applied floor. That is true however far it lags; `proof/fate` never assumed otherwise.
`aboveFloor`, `latestTime`, `needsCurrentFloor`, `Clock.Latest`, `FloorBound` and the idle probes of `checkTime` are gone. So is the *withheld* write, since one that is fenced to a future term is now always refused.
A shorter retention period still takes ten seconds, because old entries must replay as they did. The Go client sends `FAILFAST` only while no attempt is open, so never for `WithID`.

**What stays, and a wrong guess.** A node still estimates group time to date its own IDs, and needs `lag`, with both clocks, to see that the estimate is too low.
`excess` guarded against one that is too high. The first replacement made a node wait until its estimate was within a minute of the applied time.
That failed TestAWriteThatWasAheadIsNotProposedAgainAfterNewsFromALeaderThatWasPaused: a plain write waited over 400 ms. Now the ID goes through [the gate](80-forward-only-valid-ids.md) like any other.
If the leader calls it ahead, it has never been sent, so the node dates it again by the applied time.
By argument, one case is left as it was: a machine whose clocks all stood still for the retention period can date a plain write too early just after it wakes. That write gets an error, and no false outcome.

## The first term of a history

**The problem.** A restore fences IDs off by date. If the lost site's clocks were fast, a lost write lay beyond the fence, so `FATE` denied it and a resend was executed (S120).

The state now keeps the first term of its history. A question or a forward can name the earliest term of its attempts, and an absent ID is `EXPIRED` if that term is earlier. `REQ id SINCE t` names it, and `FATE` names its own.
With it, `proof/fate` needs no assumption about group time at a recovery. Terms must still resume above the lost ones; they count elections from the last recovery's clock, so fast clocks in between do not move them.

- Judging by the question's term alone had been tried for S120. It told a *new* write `EXPIRED` if its client still knew the old term.
  The next try let the origin turn that into `not-applied`. By reading, that also hid the true `EXPIRED` that TestBackupAndRestore asks for. Now an attempt that was never sent names no term, and there is no special case.
- A new Go client fences its first write to term 1, and may ask `FATE` about it. That term never has a leader, so it is not called lost.
- The Go client sends `SINCE` with every attempt without `FAILFAST`, once it knows a term. With `FAILFAST` it has vouched that there is no earlier attempt, so the words would only cost bytes.
  `WithID` cannot know the term of another call's attempts, so `Unknown` has a `Since` for the caller to keep.
- A write with `SINCE` is not made a part of a sequence, whose format has no room for it. Folders and backups of d6876b1 have no first term, so their past recoveries go by the fence alone.
- `SINCE` could also spare new IDs the 61 s of `EXPIRED` after a restore. That needs the term in the entry, and was not built.

## Four limits

Each has two runs that look the same to whoever must answer, and need different answers. All four arguments were checked again, and hold.

| Limit | The twin |
|---|---|
| S120 with a bare ID | A gateway makes that very ID after the restore. It must be executed, and the survivors hold the same bytes. `CANCEL`, and `FATE` for a term of the new history, are bare too. |
| E9, one ID in two groups | The other group never got its write. Behind a partition each must serve, so each must apply its own. |
| E2, no position without `REQ` | The same bytes come from a stock client, which accepts only Redis's reply. |
| A120, a wait among outdated voters | The other two voters are down, and nothing has changed. Then `unknown` is forbidden. The serving side cannot hold its floor for a silent node, which may be dead. |

## Tests that went or changed

| Test | Successor |
|---|---|
| TestLatestKeepsASleepWhileTimeRunsAtHalfSpeed, TestLatestDoesNotCreepUpAtHalfSpeedUnderLoad, TestLatestTakesNoPauseForASleep, TestLatestTakesNoPauseAtTheFirstReadingForASleep | They measured `Clock.Latest`. TestAReplicaThatIsCutOffAnswersFateByItsOwnFloor checks what it served, after a pause, with a right, fast and slow clock. |
| TestNewsThatWaitedThroughAPauseMakesNoNotAppliedWrong, TestAMachineThatSleptSaysNoNotAppliedOfAnExpiredID, TestOldNewsMakesNoNotAppliedWrongThoughTheNodesClockIsAsSlow, TestOldNewsThatNobodyAskedForMakesNoNotAppliedWrongAtANodeWithASlowClock, TestAMachineWhoseClocksBothStoodStillSaysNoNotAppliedOfAnExpiredID, TestAnOldHeartbeatMakesNoNotAppliedWrong, TestALeaderWhoseMachineSleptMakesNoNotAppliedWrong, TestALeaderWhoseMachineSleptBrieflyMakesNoNotAppliedWrong, TestAMachineThatSleptSaysNoNotAppliedOfAnExpiredIDThoughItsClockIsSetBack, TestNewsThatWaitedThroughAPauseMakesNoNotAppliedWrongThoughTheClockIsSetBackMeanwhile, TestALeaderWhoseMachineSleptMakesNoNotAppliedWrongThoughItsClockIsSetBack, TestANodeThatStartsCutOffWithASlowClockDoesNotSayNotAppliedOfAnExpiredID | The same stories. The `FAILFAST` attempt must be refused with `no-leader`, and a resend without it must get `unknown`. |
| TestANodeThatMissedAShorterRetentionDoesNotSayNotApplied | TestANodeThatMissedAShorterRetentionSpeaksOnlyForTheAttempt, with that same check. |
| TestALeadersLagAndALateEchoTogetherMakeNoNotAppliedWrong | The unsent attempt is refused on both sides of the floor. |
| TestAFailFastWriteIsRefusedAtANodeThatHasHadNoLeaderSinceItStarted, TestAFailFastWriteWithAnOlderIDIsRefusedInALongOutage, TestALostWriteOfAFastSiteIsNotCalledNotApplied | The same checks, no longer expected to fail. |
| TestALeaderWhoseMachineSleptTellsNoFateOfAnExpiredID, TestALeaderWhoseMachineSleptTellsNoFateOfAnExpiredIDThoughItsClockIsSetBack | TestALeaderWhoseMachineSleptSpeaksOnlyForClosedTerms, TestALeaderWhoseMachineSleptSpeaksOnlyForClosedTermsThoughItsClockIsSetBack: the true answer for the closed term, and `unknown` for the write's own. |
| TestADeposedLeaderDoesNotAnswerByItsOldFloor | TestADeposedLeaderAnswersByItsOldFloorOnlyForClosedTerms, likewise. |
| TestRetentionChangesUnderFaults | It judges by the lowest floor of a running replica, with no margin, and allows `no-leader` for `FAILFAST`. |
| TestNotAppliedIsTrueThoughTheCallerVouchedWrongly | TestNotAppliedIsTrueOfTheAttemptThoughTheCallerVouchedWrongly |
| TestALostWriteOfAFastSiteIsNotExecutedAgain | With `SINCE`. Without it: TestALostWriteOfAFastSiteWithABareIDTakesEffectOnceInTheNewHistory. |
| TestAWriteWithoutAnIDIsToldItsPosition | TestAPlainWriteGetsRedissReplyAndREQAddsThePosition |
| TestOneIDIsAppliedOnceAcrossGroups | TestOneIDIsAppliedOnceInEachGroup |
| TestNoWriteExpiresAmongVotersThatHaveMissedAChangeOfMembers | TestAWriteWaitsAmongVotersThatHaveMissedAChangeOfMembers. Only this story's write is excused from `three-answers`, so a fresh seed can still meet the limit and fail. |

`verdict check` now allows `not-applied` for an unsent `FAILFAST` attempt of any age, and lets `FATE` lag behind the floor by the longest recorded fault. The audit's judge demanded neither, and is unchanged.

## The independent check

By a model that did not write these changes. Each of the four limits is stated once in the fault model, and has its story.

| Loosened check | Judgement |
|---|---|
| An unsent `FAILFAST` attempt may be `not-applied` at any age | That is the withdrawn promise, and no more. `term-closed` is still caught, and the attempt must still have no effect. |
| `FATE` may lag behind the floor by the longest fault | Needed, since a replica's floor stands still while it is away. It is wider than it must be: a fault of any node counts. A false answer is still caught by the ID's other answers. |
| The excuse in A120's story | It covers one write, of which the story demands the wait and then `EXPIRED`. |
| TestRetentionChangesUnderFaults | Of 281 calls below the group's floor, 259 are judged as before, with no margin. 16 are unsent attempts. Only 6 are excused by a lagging replica, and none of those got `not-applied`. |

**A needless `EXPIRED` is real, and stays.** After a lossy recovery on real processes, an idle Go client's first `WithID` write named its old term in 2 of 4 runs, and got `EXPIRED`. Its next write committed, as did every `WithFreshID` write.
The answer is true, and comes only until the client has heard of the new term. Leaving `SINCE` out of a call's first attempt would end it.
But that stale term is all that protects a caller who resumes a lost write without `Since`, and a second execution is worse than an `Unknown`. The manual now says so.

**The proxy's plain writes get `UNKNOWN` for 61 s after a loss,** since it dates their IDs by its clock. The manual had said that writes without `REQ` work at once, which holds only at a node.
The mend is the one above that was not built: let `SINCE` lift the fence.
