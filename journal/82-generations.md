# A lost group beside a placement group that serves: generations

## The problem

At d6876b1 a lossy recovery rewrote one survivor's replica in place, and nothing ordered two of them. Claims, spares and `--abandon` stood in for consensus. Three losses stayed open, each with a failing test:

| Bug | Cause |
|---|---|
| M101 | A survivor that had lost its claim let a second recovery void the first. |
| S141 | A recovery that said `failed` had taken effect at its source, while the old group could still elect. |
| S143 | Two starts chose between two snapshots, and each removed one. |

All three come from one thing: the decision lived on the disks that had just proved unreliable.

## Options

| Option | Result |
|---|---|
| Mend claims once more | Rejected. 56 bug files mention the verb already, and a claim cannot bind a majority that never took it. |
| Only [salvage and restore](83-salvage.md) | Needs no consensus: 1.3 s and 7.6 s for 64 groups of 50 MiB in a prototype. But one lost group then stops all others. Kept for a lost placement group. |
| Give the slots to a new group ID | Needs a table of slots, which does not exist, and every client's routing would change. |
| **A generation for each group, committed in the placement group** | Chosen. |

## The rule

1. A compare-and-set in the placement group makes the generation odd. Before it nothing has happened; after it no old replica counts.
2. Each survivor halts its replica, writes it to a `.retired` file, and saves the generation in its log and its map. Only then does it say what it has.
3. Each new member makes its replica from the best file. None runs.
4. A second compare-and-set makes the generation even, with the source and the members.

Nothing resumes an attempt. It has served nobody, so the next run begins at 1 with a higher number, and there is no plan to store.
Messages carry the generation, so an old member retires at its first contact with any node that knows. A generation is also a log index, so a replica's ID says which one it is of.
The group starts on a full set of nodes. The old way started with one voter, whose loss was the reason for spares.

`proof/generations` came first. It has any number of nodes and coordinators, and nine rules, each with a run that fails without it.

## What a second reading found

The first implementation passed the simulator's seeds. Reading it against the old tests' stories found these:

| Found | Mend |
|---|---|
| A survivor whose `log` volume is not mounted stored the generation in the wrong log. With the volume back, its old replica could run. | The old code gave such logs up, which discards their entries. Now the node answers only once its *map* has the generation. That binds every log and deletes nothing. |
| A survivor that could not read its snapshot had nothing to retire, and its tombstone would drop the log that it had set aside. | The command refuses, and says to restart that node. |
| The snapshot of a failed d6876b1 recovery is now kept, and has a huge index. Months later it would have been the "best" copy. | A sole voter's first snapshot that the map does not list ranks last. |
| A first commit without an answer was reported as `failed`, which is S141's lie again. | It says `unfinished`, and that it may have begun. |
| Without a placement group the last line still advised `--accept-data-loss`. | It prints the salvage's steps. |

## What was checked

All of it is model-checked. In the simulator, five parties are each killed at six steps, and the seeds' disasters now crash members during attempts. Three new planted bugs are caught.
On real processes, seven parties are each killed at five steps; one more run must finish, every key must be there, and no retired file may change. A step is seen from outside, so a kill can land a little after it; in one run of 36 cases, 20 left the recovery unfinished.
`e2e/testdata/old-recovery.zip` has folders of d6876b1, killed at three points of a recovery, and a backup. Each opens with all nodes back, and salvages from both survivors and from the spare alone.

## What remains

- L3 and M80 behind a true partition are [limits](../docs/fault-model.md#limits). M121 ended with the support for going back to 2cad112.
- A commit that is under way when the command gives up may still land. The first only stops a group; the second publishes only the latest attempt.
- A node whose `log` volume is away retires its snapshot alone. If that volume comes back later, its entries are dropped; see below. [Journal 107](107-snapshots-of-what-has-changed.md) keeps them.
- A lost placement group needs a salvage even if every data group serves.

## The independent check

By a model that wrote none of this. It read the code, and tried what it doubted on whole servers with real folders.

| Question | Found | Now |
|---|---|---|
| A node learns of the generation while it cannot read its files | **It lost its log.** It was retired as empty, and the tombstone released what it had set aside. That needs no false word: a survivor can restart between the plan's check and its retiring. | Such a replica stays halted, and its node says why. The next start that can read it retires it whole. In TestARecoveryKeepsALogThatWasSetAside that copy is the only one, and has the seat. |
| Can something take effect after `failed`? | **Yes.** If the time ran out between the second commit and the first read, the line said `failed`, and the group then served. | It says `unfinished`. TestARecoveryThatIsPublishedIsNeverCalledFailed |
| A commit under way at the deadline | It can land later, and no rule can stop that: an entry that is in a minority's logs may be committed by any later leader. A lease would only shorten the time before it gets there. Each commit is a compare-and-set of the whole map, so any later change voids it, and neither deletes anything. | Unchanged. It is called `unfinished`, and none is sent after the deadline. TestARecoveryHasBegunExactlyIfItsFirstCommitWasSent |

My first mend refused to retire whatever was set aside. That hung TestLogsThatWereNotMountedDoNotReviveAGroupThatIsRecovered: a node that has retired its snapshot without its log has no snapshot left for that log to follow.
So that log is still dropped, against "deletes nothing" above. The fault model counts such a volume as lost. Keeping it needs a start that replays a log onto a retired file, which is not built.

| Changed test | Judgement |
|---|---|
| S143's | Sound. It demanded one of two states, and now both, read to their ends. Neither is live, which is right for a recovery that was never published. |
| TestPositionsAfterARecoveryDoNotFollowAGroupTimeThatIsAhead | The comparison is the same, but nothing checked that the two times reach the seed apart. TestTheSeedKeepsAGroupTimeThatIsAheadApartFromTheClock now does. |
| The sole voter's copy | Sound. On processes the copy is still started alone and must serve nothing. Only the simulator now has a sole voter, with the same demand. |
| TestALogThatIsMountedLateDoesNotPassForThePresentOne | **A guard went with it.** The old recovery refused if the folder or its log had been mounted over since the start. The map stands in for that only if the log alone was. The guard and the test are back, at the server. |

## Tests that were removed, renamed or changed

"Apart" means that the story now first moves a majority of the placement group to other nodes. "The kills" are the two tests named TestALossyRecoverySurvivesTheKillOfEveryPartyAtEveryStep.

| Test | Its scenario now |
|---|---|
| TestNoSecondRecoveryBeginsAtASurvivorThatHasNoRecordOfTheFirst (M101), TestANodeThatHasLostItsClaimsKeepsItsGroupsAndBeginsNoSecondHistory | Survivors hold no record that matters. TestWithoutAPlacementGroupALossyRecoveryIsRefusedAndNamesTheOtherWay, TestOnlyTheLatestAttemptIsPublishedAndNoOldPlanUndoesIt |
| TestNoOldGroupElectsWhileTheSourceOfAFailedRecoveryIsSilent (S141) | Same name, apart, and passes. |
| TestAnUnfinishedRecoveryAndAStartOnAnOldLogLeaveAReplica (S143) | Same name and story. It demanded one live replica, and now demands both as whole retired files. |
| TestOldMembersThatReturnUnseenAfterALossyRecoveryElectNobody (L3) | TestOldMembersThatReturnUnseenRetireOnceTheyMeetTheNewHistory |
| TestARecoveryThatMayBeUnderWayBarsAnother | TestNoVoterCountsWhileARecoveryIsUnfinished, TestOnlyTheLatestAttemptIsPublishedAndNoOldPlanUndoesIt |
| TestAClaimOutlastsARestartAndYieldsOnlyToAPlanThatNamesIt, TestAClaimThatWasLostCoversEveryTermThatTheNodeKnows | Claims are gone. The kills; TestARecoveryWhosePlanIsOutOfDateIsRefused |
| TestAClaimIsRefusedByAReplicaThatHasAppliedMore, TestAClaimIsRefusedByAReplicaThatIsNoLongerSetAside | The source is chosen after all have retired. The kills demand a key that only the best survivor has. |
| TestARecoveryThatFailsHalfwayDoesNotSayThatNothingWasChanged, TestAFailedRecoveryDoesNotHideItsSource, TestAFailedRecoveryFromASpareSaysToRestart | TestNoOldGroupElectsWhileTheSourceOfAFailedRecoveryIsSilent: a write fails, the outcome is `unfinished`, and a second run finishes. |
| TestAnotherSurvivorsCopyOutlastsALossyRecovery, TestASpareIsKeptUntilTheNewHistoryHasOtherCopies | Copies are never removed. The kills; TestTheOtherSurvivorStillHasTheGroupIfTheSourceOfARecoveryIsLost, which is apart and has no `--abandon` |
| TestASecondLossyRecoveryDoesNotUndoTheFirst, TestNoSecondRecoveryBeginsWhileTheSourceOfTheFirstIsSilent | A second run is now the remedy. TestASecondLossyRecoveryIsNotUndoneByTheFirst, TestOfTwoRecoveriesAtOnceAtMostOneRuns |
| TestReplicasThatWereSetAsideDoNotReviveAGroupThatIsRecovered | TestNoLossIsAcceptedWhileAReplicaIsSetAside |
| TestALogThatIsMountedLateDoesNotPassForThePresentOne | It tested `GiveUpOtherLogs`, which is gone. TestLogsThatWereNotMountedDoNotReviveAGroupThatIsRecovered, TestLogsThatAreMountedAgainDoNotReviveAGroupThatIsRecovered and TestTheSourceOfARecoveryGivesUpALogThatWasNotMounted are apart; the first and last demand a retired replica, not a blank one. |
| TestALossyRecoverySaysThatAPauseKeepsItsGroupsAtOneReplica | TestALossyRecoveryStartsAtFullStrengthThoughPlacementIsPaused |
| TestACopyOfARecoveredGroupsOnlyVoterServesNothing, in `e2e` | TestACopyOfARecoveredGroupsSourceServesNothing. The simulator's test of the old name keeps the sole voter. |
| TestASpareOutlastsItsReplicaAndAnyCrashAndIsNoReplica, TestASpareDoesNotFillTheDisk, TestAFolderWithASpareAndNoIdentityDoesNotStart | TestARetiredReplicaOutlastsItsReplicaAndAnyCrashAndIsNoReplica, TestARetiredReplicaDoesNotFillTheDisk, TestAFolderWithARetiredReplicaAndNoIdentityDoesNotStart |
| TestANodeThatCannotReadWhatItKnowsOfRecoveriesSaysWhatToDo | Without the case of the file `claims`, which is no longer read. |
| TestPositionsAfterARecoveryDoNotFollowAGroupTimeThatIsAhead | The same comparison, of a seed and not of a running node. |
| TestAWaitingGroupSaysWhyAndWhatToDo | It forbids the advice to start an empty node, which it demanded: an empty node ends no wait. |
| TestARecoveryAtANodeWithAnOldMapSparesTheGroupsThatServe | Unchanged; the placement group that it lists is now refused. |
| TestRecoverCountsNoEmptyOrStaleDisk, TestNoOrderOfEmptyNodesEndsTheLastCopies | The refusal names `--salvage`, not `--accept-data-loss`. |
| TestRecoverAfterAMajorityIsLost, TestRecoverRightAfterTheLossMissesNoGroup, TestRecoverAcceptsLossInEveryGroupOfTheLargestCluster, TestWaitingEmptyNodesAreAdmittedOnceTheLossIsAccepted, TestPositionsRiseThroughARestoreThatFollowsARecovery, TestNodesThatReturnAfterALossyRecoveryCommitNothingThatIsThenLost, TestANodeThatKnowsOfALossyRecoveryStopsTheOldMembers, TestARecoveryReachesASurvivorThatHasMoved, TestALossyRecoveryNeedsClocksThatAgree, TestALossyRecoveryReturnsOnceWritesWithoutIDsWork, TestARecoveryWhosePlanIsOutOfDateIsRefused, TestOfTwoRecoveriesAtOnceAtMostOneRuns, and the audit's plan `recover-twice` | Apart. Where they counted voters or groups, they count a full group, and no placement group. |
