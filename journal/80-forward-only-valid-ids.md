# Forward a write only once its ID is known to be valid

**The problem.** `IDAHEAD` is the one answer of the log that time can turn into an execution. A write whose ID was too far ahead passed through the log and left no outcome.
If that answer was lost with the leader, the write was proposed again, was valid by then, and took effect after the writes behind it.
The origin guessed afterwards whether that had happened, from traces in the outcome table and from its estimate of group time.
A26, A62, A100, A101 and A115 each refined the guess. [A102](bugs/A102-a-write-far-ahead-takes-effect-late.md) and [A130](bugs/A130-the-present-leaders-estimate.md) were left, and both showed on real processes.

| Option | Why, or why not |
|---|---|
| A trace for an ID of any date | One wrong clock fills the memory (A62). |
| Ask about every write after each election | A round trip in every failover, and it mends only half of A130. |
| Record `IDAHEAD` as the ID's outcome | The row must stay until the ID's date has passed, which is A62 again. Argued. |
| **Do not forward such a write** | Chosen. It reads no clock. |

**The rule.** An origin forwards a write only if its ID is within a minute of the time of an entry that it knows to be applied. Group time never falls, so old news is safe, also after a sleep.
Statuses and answers carry that time. Otherwise the origin asks the leader, which stamps an entry and then answers. The writes behind wait.
So only an entry that was stamped after the write came can call its ID ahead. Traces, the inquiry, six fields of a proposal and `judgeNow` are gone.

**Cost.** One round trip for the first write of a node that has had no news of the group in this term, or for a minute.
Beside a flood of IDs an hour ahead at the same node, the prototype's median for a good write went from 2.2 to 4.0 ms, and d6876b1's from 2.5 to 3.6 (one run each, on a busy machine). The final code was not timed.
An ID that becomes valid while it waits now commits, in order, where it used to get `IDAHEAD`.

**What the prototype got wrong.** All three were found by reading.

- A status has its own lane, so it can overtake the answer that calls an ID ahead. The write was then forwarded, told `IDAHEAD`, and executed. That answer now counts only for a write that was never sent (TestAWriteThatHasBeenForwardedIsNotCalledAhead).
- One new stamp is not enough. After all voters have slept, the leader's readings of their clocks are old and seem new, so a valid ID got `IDAHEAD` (TestAValidIDIsNotCalledAheadAfterTheWholeGroupHasSlept).
  But the voters that commit that stamp send new readings. If the ID is valid by those, the leader stamps again before it answers.
- Its questions did not count in the window, though their answers can carry large responses (TestQuestionsThatFillTheWindowDoNotHoldUpTheirWrites).

**Old data.** A trace in an old entry is skipped. One in an old snapshot is a row under an ID that no request can have, and expires like any other.
A real folder of d6876b1 with 20 traces opened: 20 resends got their old answers, and the 20 IDs that had been ahead then committed once each. One of its entries and its snapshot are test data in `machine`.

**Checks.** `proof/fate` proves `forwarded_id_is_never_ahead`, and the simulator checks it for every committed write. The parts of a sequence are not gated: a sequence stops at a part that is ahead, as before.

## A test that had passed by luck

TestALeaderWhoseLanesAloneBecomeNarrowIsReplaced failed with this change, which only moved its timing. It failed in 9 of 40 timings at d6876b1, and in 69 of 200 here.

The first guess was wrong: that bytes leave a narrow lane in lumps, so that it seems full and is excused. Averaging over the time in which it stood still changed nothing (69 of 200).
A trace showed the cause. A follower pings the data lane at four times the gap between frames. The narrow lane stretched that gap from 10 to 62 ms, so after one ping that was not quite late enough, the next came 250 ms later.
Now, if the last ping has queued for over half that gap, the next follows after one gap. All 200 timings pass, in 220 to 370 ms of the 400 allowed.
Pinging every 25 ms after any slow answer was not built: on a starved machine it would send forty times as many pings, where this sends at most four times.

## Tests that went or changed

In `origin`, the successors run with seven kinds of news of group time, and fail if any write reaches the log while it is ahead.

| Test | Successor |
|---|---|
| TestAWriteThatWasAheadDoesNotTakeEffectAfterALaterOne | Restated: both commit in order, or the second is a `FAILFAST` write that is truly refused. Its cases with a resend elsewhere are in the next row. TestAWriteThatIsAheadIsRefusedAndThoseBehindItGoOn keeps `IDAHEAD`. |
| TestAResendBehindALostWriteDoesNotShowThatItWasAhead | Restated without traces. Its cases with an ID that was ahead are in the row above. |
| TestALostWriteIsNotCalledAheadAtANodeWithoutAReplica, TestOldNewsOfGroupTimeMakesNoValidIDAhead | The same, with the news "current", "none" and "155 s old". |
| TestAnIDThatTheLeadersEstimateOnlyJustClearsMayBeAhead | The first row, with a lead of 60,040 ms and "a high estimate". |
| TestATraceSpeaksForOneProposalAndOutlivesASnapshot | TestAnOldEntryWithATraceGivesTheSameAnswers, TestAnOldSnapshotWithTracesGivesTheSameAnswers |
| TestAWriteThatWasAheadDoesNotTakeEffectAfterALaterOneThatWasWithdrawn | Restated: the first commits, and the withdrawn one was never executed. |
| TestAnOriginThatWaitsForGroupTimeAfterAnElectionAsksForNoTurn | The same check, of the new wait. |
| TestAResendWithAValidIDDoesNotShareAnEarlierIDAHEAD, TestAResendDoesNotShareAnIDAHEADAtANodeWithAFastClock, TestAResendDoesNotShareAnIDAHEADAfterALeadersEstimate | The same checks. `IDAHEAD` now answers a question, and the last is no longer expected to fail. |
| TestResendsAreSharedOnceTheirNodeHasAskedForGroupTime | Its first half went: without group time nothing is forwarded now. |
| TestOnlyAReplicaInTouchAnswersAResend | Its status has the applied time. |
| TestAWriteThatPassedWhileItWasAheadIsNotProposedAgain, TestAWriteThatWasAheadIsNotProposedAgainWhileGroupTimeRunsSlow, TestAWriteThatWasAheadIsNotProposedAgainAfterItsOriginHasSlept, TestAWriteThatWasFarAheadIsNotProposedAgainAfterItsOriginHasSlept, TestAWriteThatWasAheadIsNotProposedAgainAfterNewsFromAFollowerThatIsCutOff, TestAWriteThatWasAheadIsNotProposedAgainAfterNewsFromADeposedLeader, TestAWriteThatWasAheadIsNotProposedAgainAfterNewsFromALeaderThatWasPaused, TestAWriteThatLeftNoTraceDoesNotTakeEffectAfterALaterOne, TestAWriteThatLeftNoTraceDoesNotTakeEffectAfterALaterOneThatExpired | The same stories. They demanded `IDAHEAD`, and now demand that, or a position before the later write's. |
| TestAResentForwardWhoseIDIsAheadIsAnsweredAtOnce | Without `FAILFAST`, with which the write is now refused as never sent. |

## The independent check

A model that did not write the gate sent `REQ … INCR` with an ID from 100 ms inside the limit to 200 ms beyond it, and a plain write behind it, to four real processes.
Through 100 kills and freezes, 3,133 such pairs got both answers. In 1,200 the first committed, always before the second. In 1,933 it got `IDAHEAD`, and had not taken effect once its ID had become valid.

**The gate and leases.** A plain write that waits at the gate is given its ID early, so its node no longer refuses it by itself. The suspicion was that it then outlives its lease.
It does not: it is forwarded with a deadline that has passed, and the leader cancels it. 54 of those pairs ended with a late second write, and none of those took effect.
TestAPlainWriteBehindAnEarlyIDEndsOnlyByAPauseOrACut has the story. By reading, a node that stays cut off says `unknown` of such a write, where it could have said `NOTREADY`.
