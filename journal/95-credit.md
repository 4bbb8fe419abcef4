# 95. Credit, in place of admission, quotas, marks and parking

## The problem

Four mechanisms bounded a node's work: the turn's quota, `admission`'s queues, the marks that narrowed a sender's window, and parking. Each was tuned after a failure, and verdicts were still late in a surge (P1).

- **Every window was open until it was too late.** Before the first mark a client could queue 48 MiB, all of it in doubt, and `FATE` waited behind it.
- **The quota timed turns by the wall.** A node that was run half of the time took in less and less, and kept its leaderships. With busy loops beside one node of five, d6876b1 served 643 to 762 thousand a second with a p99 of 2.6 to 3 s. 2cad112 served over a million, with 0.2 s. Holding the quota at its largest, and nothing else, gave 868 to 1,011 thousand and 0.17 s.
- **Limits counted requests, or assumed a speed.**
- **Back-pressure never ends a storm of resends,** and parking ended it only for tagged connections without `FAILFAST`.

## The rule

A sender may have outstanding what it was served in the last *span*, plus an *allowance*, counted in cost. The receiver names both. It is package `model/flow`: `settle` lies below `core`, and needs it.

| Choice | Why |
|---|---|
| What was served decays, with the span as time constant | 16 bytes, and any span. A prototype's ring of 32 slots ended at 150 ms, and so lost 30% with syncs of 50 ms. |
| An answer that took longer than the span earns only that part | A group's answers come in batches. Otherwise a window that is answered in one batch renews itself however late it is. Argued. |
| The span includes a *base*, twice the quickest write, which rises only while the node holds little | It covers disks, followers' disks and links with no plumbing. The prototype took the quickest write at any load, and that crept up; it then used its own disk's sync time, which misses the others. The price: a base that was learnt in a slow spell stays until the overload eases. It is at most 500 ms. |
| The client adds its least round trip | The node cannot see that link. |
| The node has a total, and holds a connection to an equal share of it | It need believe no client, and 30,000 connections with one request each are more than any sum of allowances. A connection waits only for its own answers, so none has to wake another. |
| Trust grows with the election timeout | With 3 s, the promise has room for 20,000 writes that nothing has earned. |
| The storm is detected in the reader, by a table of 65,536 fingerprints and by the origin's own replica | No change to answers between nodes. Only a connection that resends is shed, so a bulk load beside it is not. |

An origin now takes every request. It keeps a map of the IDs in flight, so a resend shares its first attempt's answer at any load.
One queue of `admission` had to stay, in 80 lines: writes that name megabytes for their responses still let others pass (`origin/room.go`). Without it, a hold behind such transactions missed its two timeouts in the simulator.

The last 64 MiB below the hard limit are kept for clients that keep their credit. That ends A42, and W4, for the Go client and the proxy. Any client may claim it, and the hard limit holds all the same.

## What failed on the way

From the prototype:

- Counting requests and not bytes: a verdict after 2.7 s with values of 16 KiB. Leaving parking on beside credit: 1.5 s in a flood.
- One plain deadline for the client's queue: a median of 290 ms. The short queue of a lasting overload stays.
- Keeping admission and the quota under credit: 224 to 241 thousand a second, against 331 to 339.
- Giving a caught write new time at each election: up to 945 ms. It counts from the first.
- Leaving a storm's excess unread: no call was prompt again. Shedding whatever has stood for 400 ms would hit a bulk load.

My wrong guesses:

- **"A group that has answered nothing for a timeout is waiting, so its commands are free."** A backlog makes a group silent, which let in a larger one: requests stayed for 4 s, and the storm never ended. Now only a group without a leader is free, and not for a connection that resends.
- **"A storm lasts as long as a node sees IDs twice."** Gateways resend to the *next* node. Shedding stopped as soon as answers took under 480 ms, which was still late. It now lasts while the connection exceeds its credit.
- **"Little outstanding means an idle node."** One that sheds holds little and is slow. The base crept to 400 ms. It is no longer learnt then, nor from a single period.
- **"While the node reports no queue, a client may wait ten timeouts."** With 200 clients the queue is in the sockets, where the node does not see it: 110,976 writes were caught, and the last verdict took 1.2 s. Only large writes wait so long now, and a sender counts for 250 ms after it was served.
- **"Any refusal shows that the overload lasts."** A short queue refuses a little at any load, so it kept itself going: 21,591 refusals at 70% of capacity. A fifth of the work must go on being refused.
- **"After an election, send nothing later than one timeout."** With credit most of a burst is still in the client. It now has until twice the slowest recent round no longer fits.

## Figures

On a quiet 32-core machine, in turn, three runs each. Five nodes have four cores each, and a closed loop of 90,000 runs on twelve, which are the limit.

| | Thousands a second | Write p99, ms |
|---|---|---|
| Before, 429a73f6 | 1,103, 984, 1,066 | 169, 167, 173 |
| Credit | 1,015, 1,068, 1,066 | 155, 158, 164 |
| Busy loops beside one node: 2cad112 | 1,104, 997, 983 | 168, 186, 206 |
| The same with credit; nothing failed | 1,039, 896, 990 | 171, 177, 166 |

`bench faults`, with all nodes on four cores of that machine. These are single runs, of several stages of the code, with a warm-up of 2 s. No history was checked.

| Case | Result | Bar |
|---|---|---|
| 3 C, a kill, 4 clients | 103% of C; the last verdict at 314 ms; 93% of the caught commit | met |
| 10 C, a freeze, 4 clients | 107% of C; the last at 1,345 ms; 19% commit. One generator was to offer 3.7 million a second, and writes are timed from when they were due. | **missed** |
| 10 C, a kill, 200 clients | 120% of C; the last at 913 ms; 32% commit | **missed** |
| 0.7 C, syncs of 50 ms | Nothing refused | met |
| 0.7 C, a freeze; a kill | 3,384 and 474 refused, while a write was held for one timeout | **missed** |
| 0.7 C, 200 clients, no fault | 62,024 refused | **missed** |
| Ten flooding connections | Nothing refused; p99 124 ms | met |
| 20,000 `REQ` writes wait for a leader, on two cores | All commit, the last at 398 ms | met |
| A storm, on two cores: tagged; ordinary | 80% and 100% need no resend from the sixth second | **missed**; met |

On four cores of a busy machine, with the nodes on two, and the prototype's driver, whose counters found no wrong verdict: a surge of 750,000 with a kill had its last verdict at 189 ms, and values of 16 KiB at 278 ms.
With all five nodes on one core, ten times their capacity and a freeze, it was 540 ms. `pending` and `forwarded` commit all 20,000, and the last has its first verdict at 106 ms.
The final code was run only there, once: at 0.7 C, nothing was refused through a freeze or a kill. At 3 C with a freeze, 88% of the caught writes committed, and the last verdict came at 1,536 ms.
The client sends nothing so long after an election, so the generator, on two cores, had probably started those writes late. That was not checked.
TestALeaderIsNotDeposedForAnsweringSeatMaps failed once, while other large tests shared its cores, and passed four times alone. A read's cost counts the bytes of its keys, and not its reply.
Only the quota's removal was measured by itself, in the figures at the top.

**What was left** is taken up in [journal 110](110-credit-in-a-surge.md), which also checks the table below. With hundreds of clients the queue is in the sockets, where the node does not time it, and each client may have one request for each group whatever the grant. A credit for each connection, shared by its groups, would bound that.

**Code.** Without tests, flow control had 2,666 lines, and has 1,967. Before: `admission`, `window`, `node/{inbox,loop,quota}.go`, `origin/{admit,resend}.go`, `settle/held.go` and `api/{park,lot,throttle,room,waiting,large}.go`. After: what is left of those, `flow`, `origin/room.go` and `api/{gate,intake,credit}.go`.
`api/{room,waiting,large}.go` stay. They bound bytes, which credit does not: a read of 20 bytes may have a reply of 64 MiB, and a client may never take it.

## The connection

`api.conn` is now a `session`, a `pipeline` and a `wire`, which cannot see each other. The pipeline is a state machine with no socket, goroutine or timer, and the intake only decides.
A command's handler still blocks, in `conn.await`, and a large reply waits for a core. So an event loop cannot drive a connection yet.

## Tests that were removed, renamed or changed

| Test | Its scenario now |
|---|---|
| `admission`: TestImpatientCallersStillGetMostOfAnOverloadedGroup, TestOverloadIsServedOrRefusedWithinTwoTimeouts, TestASlowNodeSoonTakesOnlyWhatItServes, TestASurgeIsRefusedLongBeforeABacklogWouldBe, TestASlowNodeAnswersWithinTwoTimeoutsFromTheStartOfASurge, TestCapacityDoesNotDependOnTheElectionTimeout | TestAnOverloadedReceiverIsBusyAndItsQueueShort, which has no `settle` in it and no election timeout; with the real client, TestVerdictsArePromptInASurge and `bench faults all-overload` |
| TestClientsShareAnOverloadedGroup, TestAHotGroupLeavesAnotherItsShare | TestALateSenderGetsAnEqualShare |
| TestASlowGroupIsNotTakenForAnOverloadedOne, TestImpatientCallersGetAllOfASlowGroup, TestPatientCallersAreNotStarvedByDelayThatIsNotTheirs; `api`: TestALotDoesNotStarveAGroupThatIsOnlyFarAway | The delays of TestAnOverloadedReceiverIsBusyAndItsQueueShort; TestTheSpanFollowsADiskThatSlowsAndRecovers; `bench faults busy --sync-delay` |
| TestNothingIsRefusedAfterAStallBelowCapacity, TestABurstAndTheBacklogOfAFailoverAreServed | Only `bench faults all-busy`, and `pending` and `forwarded` in CI |
| TestABacklogIsNotTakenBeforeAnythingHasBeenServed, TestUnusedRoomDoesNotRaiseWhatIsTakenLater; `node`: TestANodeWithManyCoresTakesNoMoreThanItDecidesInTime | TestCreditIsNeverOpen, TestTheNodesTotalHoldsWhateverAClientClaims. Writes that wait for a leader are now all taken. |
| TestSourcesAreServedInTurnAndEachInOrder; `node`: TestRequestsBeyondTheQuotaWaitTheirTurn, TestSmallSubmissionsHaveAQuotaToo, TestEachIntakeLetsSmallSubmissionsPassAgain | The second connection of TestABusyNodeIsNotGivenMore and of TestTheNodesTotalHoldsWhateverAClientClaims |
| `node`: TestAQuestionPassesTheBacklogOfOtherSourcesOnly | TestAQuestionIsTakenThoughTheTotalIsSpent |
| `node`: TestTheQuotaFollowsTheTimeThatTurnsTake, TestATurnTakesInNoMoreBecauseMuchIsInFlight, TestATurnThatSkipsWaitingRequestsDoesNotRaiseTheQuota | None: there is no quota. |
| TestOnlyASourceWithMoreThanItsShareWaitingIsToldToSendLess, TestAQueueThatHasBeenMarkedGoesByWhatItServes, TestAnOverloadedQueueOnAFullNodeTakesHalfOfWhatItHasServed, TestAWaitForRoomDoesNotShrinkTheBurstOfOthers; `api`: TestATaggedClientIsToldOfDelays, TestATaggedClientIsToldWhileItsInputWaits, TestARefusalIsNotMarkedBecauseTheInputWaits | There are no marks. TestAClientThatKeepsItsCreditIsToldItsGrant |
| TestAWriteThatWaitsForRoomHoldsUpOnlyItsOwnSource, TestAWriteGoesOnOnceTheTransactionBeforeItIsRefused, TestRandomRequestsLeaveNoRoomTaken, TestOnlyOldFailFastWritesAreRemovedWhereverTheyWait | The first three, written anew in `origin` |
| `api`: TestAnOrdinaryConnectionIsSlowedByDelays, TestABusyNodeIsNotGivenMore | The latter, written anew for both kinds of connection |
| TestFailFastWritesAreReadHoweverTheyAreDelayed | TestFailFastWritesAreReadHoweverBusyTheNodeIs |
| TestANewWriteIsAnsweredBeforeTheBacklogOfItsConnection, TestANewWriteIsAnsweredBeforeTheBacklogAlsoAfterFailFast | TestOnlyAConnectionThatResendsIsShed, which begins with a `FAILFAST` write; `bench faults storm storm-plain`. A backlog without resent IDs is now served in order. |
| TestParkedCommandsDelayNoOtherGroupAndKeepTheirTags, TestParkedReadsAreRefusedWhileTheGroupHasNoLeader, TestParkedWritesFollowAtOnceWhenTheNodeIsCutOff | TestWritesThatWaitForALeaderAreAllReadAndHoldUpNoOtherGroup |
| TestParkedCommandsComeBeforeAnythingUnusual, TestParkedCommandsAreAnsweredThoughAWatchHasNoRoom | None: commands are executed in the order of reading. |
| The rig of all other `api` tests | It grants ample credit, so that they still reach the limits on memory. TestAPipelineThatIsWrittenFirstIsAnsweredThoughItIsDelayed has the least credit, in place of marks. |
| `settle`: `window_test.go`, now `credit_test.go`; TestRefusedWritesAreSentAgainOnlyAsTheWindowAllows, TestAnswersOtherThanCommittedMakeRoomToo, the bursts' model | A small grant in place of marks. Other stories have an ample one. `waitBehindOthers` now serves others. |
| TestTheRefusalAfterAnElectionComesAtHalfATimeout, TestByDefaultAWriteThatTheNewLeaderDoesNotTakeHasOnlyHalfATimeout | TestTheRefusalAfterAnElectionComesAtOneTimeout, TestByDefaultAWriteThatTheNewLeaderDoesNotTakeHasOnlyOneTimeout |
| TestByDefaultAWriteThatNoNodeTakesHasItsVerdictSoonAfterAnElection, TestByDefaultAHeldWriteHasItsVerdictSoonAfterAChangeOfLeader, TestInAnOverloadAnOldWriteIsNotSentTwiceAtOnceEither | **Loosened** for that one timeout: they wait 1.25 and 1.125 timeouts, from 1; in the third the refusal comes half a timeout later. All stay within the promise. |
| TestInASurgeAFailoverSendsNothingAgain | **Reversed,** as TestInASurgeWhatAFailoverCatchesGoesFirst: caught writes are now to commit. TestWhatAFailoverRefusesLeavesNoRoomForAnotherBacklog bounds them. |
| TestByDefaultAHeldWriteWaitsOutABurstAndThenTheQueueIsKeptShort, TestASurgeInOneGroupKeepsTheQueuesOfOthersShort; `engine`: TestAClientsGroupsShareTheirRefusals | The wait for an overloaded group counts while it serves or refuses others, and no longer ends after 150 ms in a surge. |
| TestAWriteInDoubtGoesBeforeThoseThatCanBeRefused, TestHeldRequestsAreNotOvertaken, TestOrphansAtASilentNodeDoNotBlockTheWindow | The same order, with the number that an answer now releases |
| TestOneLateAnswerDoesNotThrottleASaleThatStartsFromIdle | **Loosened:** all go after one round, and not at once. |
| TestTheLossOfTheLeaderDoesNotOpenAWindowThatANodeHasMarked, TestAFollowerThatIsCutOffDoesNotOpenTheWindow | TestTheLossOfTheLeaderGivesNoMoreCredit |
| TestAnUnmarkedAnswerToTheLastCallerWhoLeftOpensTheWindow | TestCallersWhoLeftUseCreditOnlyUntilTheirAnswers |
| `client`: TestWritesThatANodeTurnsAwayWaitInTheClient | TestWritesForAGroupThatAnswersNothingWaitInTheClient: none is turned away. `settle` still tests that answer. |
| `origin`: TestOnlyAReplicaInTouchAnswersAResend, the case "applied during a wait" | None: no resend waits. The other tests of resends and withdrawals begin with a fixed number of writes. |
| `sim`: TestAFailFastWriteThatNoNodeTakesIsRefusedInTimeAndOthersWait | 13 MiB fill the window at the leader, in place of 6,000 writes. |
| TestWritesThatWaitToBeTakenGetTheirVerdictsAtTheElectionToo, TestAFailFastWriteThatCannotBeRefusedKeepsItsPlace, TestTwentyThousandWritesOfEachFormAreDecidedInTimeOnFewCores | They no longer require that some wait, or set a number of cores. |
| TestAFarLargerBacklogIsDecidedWithinTwoTimeoutsOfANewLeader | It passes, and is unmarked. TestABacklogOfLargeWritesIsDecidedWithinTwoTimeoutsOfANewLeader now shows F7. |
| `bench faults pending forwarded` | They required 19,000 holds to have been *sent*. The client now holds what it has no credit for, so they count all that are undecided, with the same limits. 20,000 in the nodes: TestPendingHoldsAtFollowersGetVerdicts and TestClientWritesSentToADeadLeader, both unchanged, and `backlog`. |
