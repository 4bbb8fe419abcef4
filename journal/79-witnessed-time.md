# Keys age only by witnessed time

## The problem

A new leader added the length of an outage to the stopwatch, and after a power cut only wall clocks can tell that length.
[Twelve rules](04-group-time.md) decided which of them to believe. They reached into elections and into which entries a follower takes,
and six bugs stayed open: L1 and C43 ended holds early, and C13, C23, C55 and C56 late.

Each had a twin story in which the nodes see the same and the opposite answer is right. A power cut of six seconds looks like a short one in which every clock jumps.
So no thirteenth rule could help, and one promise had to go. An early end takes a seat from its buyer. A late one keeps a seat from sale for a while.

## The options

| Option | Result |
|---|---|
| The twelve rules | When any clock may jump, and machines freeze and restart, the stopwatch gains in 587 of 1,000 runs. |
| Monotonic clocks alone, each running on from the last reading that it heard | Argued only. A follower counts a pause of the leader that the leader's next entry lacks. That is C7. |
| Only the new leader's own time with its last entry | Safe. But a leader that has just restarted loses the whole outage. Ignoring the standings alone loses witnessed time in 5 of 9 seeds. |
| **The longest time for which any machine is known to have held that very entry** | The prototype gained in 0 of 2,500 such runs. Chosen. |

An entry is held only after it was stamped. A delay, a pause or a lost disk can only lower a report, so the highest is safe, and no majority is needed.
A replica measures by its machine's time since boot, saves the result with the entry's name, and sends it in standings, votes and heartbeats.

The stopwatch went from 485 lines to about 100. Postponed and refused appends, standing aside with writes of unknown age, the abdication on a clock's jump, epochs, echoes and slack are gone.
The stopwatch of an old log record names no entry, so it is skipped: the stop for the upgrade is not counted.

## What it costs

- A power cut of every machine is not counted. No buyer could confirm meanwhile, but a key of 24 hours is late too.
- C22's worst case is back. If all followers are paused when the last append comes, and the leader dies, they elect one of themselves without the only witness.
  24 such rounds, with pauses of 320 ms, made a hold 7.7 s late, though every machine stayed up. With one follower awake it ends on time.
- Nothing is written just to save the stopwatch. A machine that has restarted, and has not written to that log since, does not witness its process's next outage.

## The checks

The prototype passed 2,000 seeds with the bound on lateness lifted, and failed 34 of 300 with it. The first plan was to excuse all time without a serving majority.
That excuses too much: it would pass a stopwatch that stands still in every election.

So the simulator works out the witnessed time itself (`witnessed.go`), from what disks take, which machines restart and which messages arrive. It reads no report.
At each change of leader the stopwatch must count that time, but for 2 ms of rounding at each step from clock to clock, and the history's check excuses only the rest.
Three checks became stricter. The stopwatch may gain 1 ms, where it was 12. Late expiry is judged also after group time has lagged, where it was not.
And stories with stopped clocks no longer switch the check off around the pause.

`verdict check` takes unwitnessed times from its file of facts. Chaos and the audit restart no machine, so they excuse nothing, and keep their 2 s.

| Planted bug | Caught |
|---|---|
| A report of another entry counts | as early, by TestNoClockFaultEndsAHoldEarly |
| The time since another boot counts | the same |
| The stopwatch stands still while a process is down | as late, by the same test |
| Standings are ignored | as late, in 5 of 9 seeds |
| A late report sets the stopwatch back | as late, in 8 of 8 seeds |

## What was wrong on the way

- The prototype kept its reading for every entry of a term that it had led. A former leader that got its own entry back, after holding a later leader's, could then be early. Found by reading; it has a unit test.
- It kept the name of an entry that the log had dropped, and so ignored reports and its own disk. Also found by reading.
- I first let a leader ignore all reports once it had stamped an entry. The new check failed at once: a leader whose machine had been frozen threw away up to 1.4 s that its followers had told it of.
  It now ignores them only between a stamp and the arrival of that entry in its log.
- The simulator first credited a standing to a record that was written while the standing was being received. One seed of 300 failed by 6 ms. It now credits it afterwards.
- One type for both the stopwatch and group time was considered. They now share only a new group's first reading, so it would only have passed calls on.

## Real processes

Five nodes, one run. The hold was never early.

| After | It lost |
|---|---|
| An upgrade of d6876b1's folders, with a stop of 3 s | 3.07 s |
| 20 kills of the leader | 39 ms |
| 10 freezes of the leader, 500 ms each | 14 ms |
| 10 kills of every process, 1 s each | 12 ms |
| 2.5 s down, and another boot ID on every node (three nodes) | 2.55 s |

## Tests that were restated or removed

"Both ways" means that the story is told twice. With machines that stay up, it keeps its old assertion.
With machines that restart, the hold must still be there two election timeouts before the end of the time that it had left, and gone at that end.

| Test | Now |
|---|---|
| TestAHoldAgesThroughAPowerCut | Both ways, as TestAHoldAgesThroughAnOutageOnlyIfMachinesStayUp |
| TestAHoldThatOnlyItsLeaderStillHasAgesThroughAnOutage, TestAClockThatIsSetBackInAPowerCutDelaysNoExpiry, TestAnAppendThatWasHeldUpDelaysNoExpiry, TestOneClockThatJumpsTwiceDelaysNoExpiry, TestOneClockThatIsSetBackALittleDelaysNoExpiry, TestAHoldAgesThoughItsOnlyFollowersClockIsSetBackInAPowerCut, TestAPauseThatAllHaveHeardOfDelaysNoExpiry, TestAHoldAgesThoughOneClockJumpsFarInTwoOutagesInARow, TestAPausedLeaderWhoseClockIsSetRightEndsNoHoldEarly | Both ways |
| TestAHoldAgesThoughOneClockJumpsInTwoOutagesInARow, TestAHoldAgesThoughAVoterThatStartedEmptyHasItsClockSetBack, TestAHoldAgesThoughOneClockJumpsAheadAndThenAnotherBack (C13) | Both ways, without the mark |
| TestAHoldAgesThoughALeaderWithALoneWriteMustLeadAgain, TestAHoldAgesThoughOldStandingsReachALeaderWithALoneWrite, TestAHoldAgesThoughStandingsOfAnEarlierTermReachAVoterWithALoneWrite (C56) | Both ways, without the mark |
| TestSlowLinksBeforePowerCutsDelayNoExpiry (C23) | Told twice, without the mark. Where machines restart, the end moves by the simulator's unwitnessed time. |
| TestPausesOfFollowersBeforePowerCutsDelayNoExpiry | The same. With both followers paused it moves so even if machines stay up; see the costs. |
| TestNoHoldEndsWhenEveryClockJumpsInAPowerCut, TestNoHoldEndsThatOnlyAPausedLeaderHadWhenItRestarted (L1), TestAHoldLastsThoughItsOnlyFollowerCannotTellOfThePause (C43), TestOneSlowFollowerBeforeRestartsDelaysNoExpiry (C55) | Unchanged, without the mark |
| TestNoHoldEndsWhenClocksJumpInSeveralRestartsInARow, TestAHoldAgesThoughOneClockJumpsTwiceIfItsMachineRestartsOnlyOnce | After the one outage in which every machine restarts, the hold has its time left. |
| TestAHoldThatOnlyAPausedLeaderHadIsDroppedIfTheOthersStayedUp | TestAPauseCountsOnlyIfTheHoldThatOnlyThePausedLeaderHadIsDropped. That leader no longer stands aside, so both results of the election are told. |
| TestALoneHoldLastsThoughItsRestartedLeaderHasHeardALaterOne, TestAHoldThatOnlyAPausedLeaderHadLastsThoughItsVotesAreLate | The story makes the leader stand aside. The assertions are unchanged. |
| TestAppendsThatWaitedForPausedFollowersCommitThoughTheLeaderIsGone, TestRandomRunsWithBootClocks | Each no longer asks for one mark of removed code. |
| TestAVoterThatStayedUpOverrulesTwoWhoseClocksJumped, TestALeaderWhoseTwoClocksStoppedEndsNoHoldEarly, TestALeaderWhoseTwoClocksStoppedBrieflyEndsNoHoldEarly, TestAHoldOutlastsALeaderWhoseMonotonicClockStopped, TestASlowRequestForVotesEndsNoHold, TestAFormerLeaderThatHearsOfAPauseEndsNoHoldEarly | The check of the stopwatch stays on throughout. |
| TestAHoldAgesThoughALeaderWithALoneWriteLeadsAgainIfItsMachineStaysUp | Tells the shared story that its outage has a witness. The assertions are unchanged. |
| TestPlantedBugs, "the stopwatch stands still in a power cut" | That is now the rule. The five bugs above replace it. |
| TestWhatANewLeaderAddsToTheStopwatch, TestTheTimeSinceBootMeasuresAnOutageOnlyOnTheSameBoot | Their cases are those of the new rule. |
| TestVotersThatHaveNotHeardTheLastLeaderDoNotAddWhatItLost, TestOnlyARightClockConfirmsAReportFromTheLeaderBefore, TestAReadingFromAnEarlierTermIsIgnored | TestWhatANewLeaderAddsToTheStopwatch, "nothing for an earlier term" |
| TestTheReportOfAVoterThatHasLostItsDiskIsVoid | The same, "no less for a disk that is lost" |
| TestOneElectorAloneAddsNoTime | The same: in every case the leader's wall clock and group time gain an hour. |
| TestALowReportCountsUnlessItsDelayExplainsIt, TestAFirstReadingThatWasMeantForAnEarlierProcessIsNotFollowed, TestAFirstReadingThatWaitedInAPauseIsNotFollowed, TestAReadingThatWaitedInAPauseIsNotFollowedAfterARefusedOne, TestAReadingThatWaitedInTheNetworkIsNotFollowedAfterARefusedOne, TestAReadingThatWaitedInTheNetworkIsNotFollowedAfterManyRefusedOnes | The same, "no less for a late report" and "no less for a late first report" |
| TestAReplicaRemembersHowLateItsReadingMayBe, TestAClockThatWasSetBackDoesNotVouchForALateReading | No scenario: they tested the slack, which is gone. |
| TestAReportFromTheWallClockDoesNotPassForMeasuredAfterARestart | No report rests on a wall clock. TestAHoldDoesNotAgeWhileEveryMachineRestarts has its two restarts, on real processes. |
| TestAStopwatchWithoutSlackIsEncodedAsItFirstWas | TestTheStopwatchOfAnOldRecordIsSkipped reads the same bytes, and those of version 7. |
| TestWhatAReplicaKnowsOfItsPeersIsKept | It stores the new fields. |

## The independent check

A model that did not write the stopwatch read it, and found no way to make it gain. No hold ended early in any of these.

| Tried | Result |
|---|---|
| TestNoClockFaultEndsAHoldEarly, 1,500 fresh seeds | All pass. |
| Four real processes, 24 clients and 100 faults (TestHoldsIDsAndVersionsUnderFaults, `-fault-rounds 20`) | 895 holds of up to a second, none early. |
| In that run, what a long hold lost in 20 kills of the leader, 20 freezes of it, 20 freezes of all, and 20 kills of all | 20, 29, 18 and 11 ms in all |
| And in 20 freezes of all followers, during which the leader was killed | Twice the whole freeze (633 and 607 ms), and otherwise 3 ms at most |
| `verdict chaos` for 100 s, with 61 cuts, pauses, kills and lost disks (seed 961320887) | 660,802 operations pass every check. 1,499 keys were seen to expire. |
| 900 holds that d6876b1 had made across restarts, opened from its killed folders, its stopped folders, and its backup | None early, and a resend got its old answer. They were late by about the stop (3.4, 3.3 and 6.4 s). A further kill of every process, for 4 s, lost 2 ms at most. |

**C22's worst case stays, since nothing safe can count that time.** In its twin the leader's machine is frozen with the followers, wakes first, stamps a new hold and dies.
The followers see the same bytes at the same moments, and counting their pause would end that hold early. The old leader's report comes too late, since newer holds then rest on the lower reading.
d6876b1 escaped only by dropping the append, and lost the same time when it took it (C23). The loss is at most the pause, in which no buyer could confirm. The simulator excuses just that.

**The exclusion of a fast monotonic clock is wider than at d6876b1, and follows from the rule.** There a fast clock did no harm on a machine that never led. Now one witness is enough, so its clock counts.
Its report looks just like a true one that reaches frozen machines, which the model allows. Believing only the second highest report would lose time that one machine has witnessed, which the rule forbids.
No deployment is lost by it: the model has never allowed a fast clock, and any replica may come to lead. The words "while there is no leader" were too narrow, since a leader takes in reports too. They are mended.

The fault model still had the old exception for clocks that jump in an outage, which this design had ended. It is deleted.
Not tried on real processes: clocks that jump or stop.
