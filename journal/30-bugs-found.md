# Bugs found

Each has a test that fails without its fix. Those below are stories in
`internal/lab/sim`, unless another place is named.

## By the simulator

None of these lost a committed write, applied one twice or wrongly said `not-applied`.

| What went wrong | Why | Test |
|---|---|---|
| Holds ended early. | A leader that woke from a pause took the clock readings in its socket for fresh, and stamped a time in the past. Time now coasts until readings have been behind for five election timeouts. | `grouptime`: TestLateReadingsDoNotHoldGroupTimeBack |
| A fresh ID got `IDAHEAD`, and a hold could have ended early. | A leader elected by old votes had read no majority of clocks, and stamped the last time in its log. It now proposes nothing until it knows the time. | TestALeaderElectedByOldVotesWaitsToLearnTheTime |
| After an outage of over a minute, `FATE` and pending writes got `IDAHEAD`. | A state that proves a term closed may be far behind the time. For a closed term, absent is now not applied. | TestAfterALongOutageAFreshIDIsNotCalledAhead |
| A new leader showed holds that had run out seconds before. | Raft's first entry of a term carries no time. Reads now wait for the second. | TestANewLeaderShowsNoHoldThatRanOutBeforeIt |
| So did a leader whose log was stuck, for as long as that lasted. | Only an idle leader made reads wait for an expiry. Now any does, once a key is a second overdue. | TestAGroupThatCannotCommitDoesNotShowAHoldForEver |
| So did one that had been paused. | The fix above measured its interval in running time. | TestALeaderThatWakesShowsNoHoldThatRanOutMeanwhile |
| **A group stopped for good** after shrinking from four voters to three. | A power cut lost the news that the removal had committed. The removed replica had heard it, and destroyed itself; the others still needed its vote. It now stays until the group has had a leader for a while. | TestARemovedReplicaStaysForThoseWhoDoNotKnow |
| **A group stopped for good** after losing one disk. | A learner was promoted before its disk said that it had caught up. After a restart it was blank again, and two blanks of three are a lost majority. | TestALearnerIsNotPromotedWhileItsDiskCallsItBlank |
| Nothing committed, though a majority could have. | The leader reached a bare majority, one of them with a stalled disk. It now hands over. | TestALeaderThatReachesOnlyStalledDisksHandsOver |
| A node with a way to the leader got no answers. | Its only relay had entered a higher term on a stalled disk, and so named no leader. | TestACandidateWithAStalledDiskIsStillAWayToTheLeader |
| An answer took 2.6 election timeouts with no election. | A resent forward got only a receipt, and the origin waited again before it asked. | TestAResentForwardIsAnsweredAtOnce |
| A node that was cut off put off saying `unknown`. | Any answer counted as a sign of a majority, also one about a closed term. | TestQuestionsAboutOldTermsDoNotHideThatANodeIsCutOff |
| So did a node that could hear and not send. | It assumed that each new leader heard it. | TestAMuteNodeDoesNotTakeANewLeaderForAWayOut |
| So did one whose only way, through a peer, was to one voter that then lost the election (1 of 20,000 seeds). | That voter counted as a majority until the election ended. A way to fewer than a majority now puts off `unknown` by a timeout less. | TestAWayToOneCandidateDoesNotPutOffUnknown |
| `FATE` said `not-applied` (truly) for an ID an hour below the floor. | A replica on an old disk answered before it had rejoined. | TestAnOldDiskDoesNotAnswerByItsOldFloor |
| After a recovery, plain writes at a node without a replica got `EXPIRED`. | It learned the new leader from the map, and never asked for the new floor. | TestANodeLearnsTheFloorBeforeItDatesAnID |
| They did so too whenever its estimate of group time was behind. | Nothing refreshed the estimate while answers came quickly. | TestANodeWithoutAReplicaKeepsUpWithGroupTime |
| And when that estimate came from a message that was long delayed. | Only a reply shows that a reading is recent. | TestAStaleGreetingDatesNoID |
| Holds ended early, in 2 of 66,000 seeds. | After a cold start the first readings of the voters' clocks had been held up by a partition. A time well behind the leader's own clock now waits an election timeout for fresher ones. | `grouptime`: TestAFirstReadingThatIsBehindIsNotBelievedAtOnce |
| A hold ended 0.6 s early, in 1 of 100,000 seeds. | The same, but the leader's own clock had been set back, so the stale time did not look behind. Its clock must now agree in both directions. | `grouptime`: TestALeaderWhoseClockIsSetBackCannotVouchForAFirstReading |
| A blank replica never caught up. | It had started a snapshot over, and its acknowledgements kept the leader waiting for ever. | `replica`: TestAReceiverThatStartsOverDoesNotKeepATransferAlive |
| A replica that had installed a snapshot got no entries for five timeouts, and a write that needed it waited (1 of 20,000 seeds). | Its word that it was done had been lost, and the leader never asked again. | TestALeaderAsksAgainWhetherASnapshotHasLanded |
| A plain write got `EXPIRED` just after a cold start. | Its ID was dated by a replica that had not yet heard its leader. | TestAReplicaWithoutALeaderDatesNoID |
| A read showed a hold 2.3 s after it had run out. | A leader that is handing over cannot append the entry that ends it. Reads now wait for that too. At first they did so only once the key was a second overdue, because the attempt that failed counted as an entry. | TestALeaderThatIsHandingOverShowsNoHoldThatRanOut, TestAHoldThatRunsOutDuringAHandoverIsNotShown |
| `IDAHEAD` took just over two election timeouts. | It leaves no outcome in the table, so a resent forward got only a receipt. | TestAResentForwardWhoseIDIsAheadIsAnsweredAtOnce |
| A group of three never committed again after a cold start (seed 1755). | A snapshot reached a replica's disk after its sender's term had ended, so Raft ignored it. The next leader knew of one commit less, so its snapshots were older than that on the disk, and were refused. Such a snapshot is now installed. | TestASnapshotThatOutlivesItsTermIsInstalled |
| **A group stopped for good** after shrinking from four voters to three, again (seed 366, under another client's timing). | The news that the removal had committed was on no survivor's disk, and the removed node lost its own. Only the map knew. Replicas now [take its word](02-rejoining.md#when-only-the-map-knows-of-a-change). | TestTheMapTellsOfARemovalThatNoDiskRemembers |
| A majority in touch elected nobody while links were frayed (seed 45525). | The only voter that reached a majority needed the vote of one with a longer log, which reached no majority. That one now sends it the missing entries; see [03](03-succession.md). | TestTheOnlyVoterThatReachesAMajorityIsGivenTheEntriesItLacks, TestTheOnlyVoterThatReachesAMajorityIsGivenALogThatHasDiverged |
| A read was refused only after 2.4 election timeouts (seed 48643). | Its time began again when the batch before it was answered. Only a backlog too large for one batch now earns that. A refusal also abandoned the batch, so that on a slow link none might be answered (argued); the rest now keep it. | TestAReadsTimeCountsFromItsArrivalNotFromTheBatchBefore; `fate`: TestRefusingAReadLeavesTheRestOfItsBatchTheirAnswers |
| A node that was cut off never said `unknown` (seed 32337). | A learner heard a majority, and called the group alive. Those voters did not hear each other. | TestALearnerThatHearsAMajorityDoesNotHideThatNobodyCanBeElected |
| Plain writes got `EXPIRED` just after a cold start, again (seeds 6814 and 15860, with IDs kept for two seconds). | One was dated by a late reply from an earlier term. The other by a follower whose time was as stale, while its new leader had none yet. | TestAReplyFromAnEarlierTermDatesNoID, TestAFollowersOldTimeDatesNoIDUnderALeaderThatHasNone |
| After a cold start the votes split, which cost over half a timeout. | The wait for the last voter counted as time in which the best had failed to run, so all ran when it ended. | TestWhenTheWaitForTheFifthEndsOnlyOneRuns |
| A node that was cut off said `unknown` only after four timeouts (seed 4088). | A leader that had stepped down, and could send but not hear, kept the others waiting for half a timeout. It now stands aside at once. | TestALeaderThatHearsNobodyDoesNotDelayItsSuccessor |
| A group split its vote in every term, and had no leader (seed 52051). | One voter had missed a change of members, so it did not give way to the new one, whose log was newer. Their timers kept them in step. | `election`: TestANewerLogGoesFirstThoughItsOwnerIsNotKnownToVote |
| After an outage, a read showed a hold 3.5 seconds past its end. Found in one of a million seeds, 350864. | A leader had confirmed the read, which waited for the entry that moves time. The next leader's first entry, which carries no time, took that entry's place. A leader that steps down now confirms its reads again. | TestADeposedLeaderShowsNoHoldThatRanOutBeforeIt |
| A hold of two seconds ended at once, though every clock was right. Found by a review. | A replica that had just started took the time from one late heartbeat. It was then elected by votes that were late too, and stamped the hold with that old time. Until a leader has rejoined, its estimate no longer excuses it from waiting for fresh clocks. | TestALateHeartbeatAndOldVotesEndNoHoldEarly |

## On real processes

| What went wrong | Why | Test |
|---|---|---|
| **Fully connected nodes said `unknown`**, for up to four seconds after a partition healed. Found by `verdict chaos --seed 1`. | Raft repeats a probe of up to a megabyte for each reply to a heartbeat, and the heal delivered all the replies that had been held back. The leader's node did nothing but encode them. A probe now goes once a heartbeat period. | `replica`: TestAFloodOfHeartbeatRepliesSendsOneProbe |
| **A node said `unknown` although it had a way to the leader.** Found by 15 minutes of `verdict chaos --nodes 6 --seed 11`. | Only replicas of the group were tried as relays, and the one node that bridged the partition held none. The simulator had read "a peer" just as narrowly. | TestANodeWithoutAReplicaIsAWayToTheLeader |
| Through such a bridge an answer took up to 2.2 election timeouts. Found by the simulator, in 5 of 30,000 seeds. | The search for a relay waited for the node's own replica to miss its leader, and then longer still, to spare a fleet the connections. Now it starts when probes go unanswered, and only a cluster of over 16 nodes puts it off. | the same |
| Five of 28 transfers of leadership stalled for half a timeout. | News of a commit was given to Raft as a heartbeat, which ended a candidacy. | TestNewsOfACommitDoesNotEndACandidacy |
| Followers briefly forgot a new leader. | Its standing from before the election arrived after its first append, and looked like a resignation. | TestACandidatesLateStandingIsNoResignation |
| `recover`, run just after the loss, called groups healthy. | Their leaders had not yet noticed. | `e2e`: TestRecoverRightAfterTheLossMissesNoGroup |
| **A node that was being removed said `unknown`** and `REFUSED`, for up to three seconds. Found by the audit (`results/audit.md` at 69a0d942). | The others forgot its address with the new map, and so dropped their replies to it. It is the last to get that map. They now keep the address for a minute. | `e2e`: TestRemovedNodeAnswersUntilItStops |
| `drain` was refused just after every node had become ready. | A leader learns that a replica has rejoined from its next reply, and so seemed to lack a healthy majority. An order now looks again after an election timeout. | `e2e`: TestLocalResumesWithoutARemovedNode |
| On separate machines, a hot group that had been overloaded for a moment stayed so, at half its rate. | A follower 50 ms behind sent its reads to the leader, again every 100 ms. The replies filled the link that it needed to catch up. | `fate`: TestWhereAFollowerSendsReadsThatAreLate |
| A stopping node closed a connection with thousands of executed writes unanswered. Found by the audit (`results/audit.md` at 69a0d942). | Reads and writes that alternate on a slot take a round each, yet the node read 64 MiB of them ahead, and a stop waits five seconds. | `api`: TestAConnectionIsNotReadFarAheadOfItsSlotsOrder |
| Under overload it still could: one stop left 176 unanswered. | 64 rounds can take five seconds. Such commands now [share a round](27-reads-between-writes.md), and a stop that is short of time begins no more. | `api`: TestAlternatingCommandsShareARound, TestASlowShutdownBeginsNothingMore |
| **After a cold start, verdicts came over two timeouts after the election.** Found by the audit (`results/audit.md` at 69a0d942). | Nothing committed until a replica on an old or empty disk had caught up. It now need only [witness the barrier](02-rejoining.md#witnesses). | TestAfterAPowerCutVerdictsDoNotWaitForALostDisk, TestColdStarts |
| On 320 machines, gateways that were short of processor time timed out on the hottest groups. | Probably their own delay narrowed their windows. A model shows that, and so does [a smaller fleet](50-what-the-fleet-showed.md). | `settle`: TestPatientCallersAreNotStarvedByDelayThatIsNotTheirs |
| **With every disk slow, a leader's death took dozens of terms, and nodes said `unknown`.** Without a death, leaders changed thousands of times. | [Elections and handovers took a slow disk for a lone failure](28-when-every-disk-is-slow.md). | TestSlowDisksElectAtTheFirstTryAndCutNobodyOff, TestALeaderStaysIfOtherDisksAreNearlyAsSlow |
| A surge left 127,175 writes in doubt, and sometimes committed only 59% of capacity. | [The client's target crept up, and it shed resent writes](06-overload.md#the-second-look). | `settle`: TestAWriteInDoubtGoesBeforeThoseThatCanBeRefused, TestOneQuickProbeDoesNotPassALongQueueForASlowDisk; `node`: TestACalmSpellDoesNotRaiseTheQuota |

## By review

| What went wrong | Why | Test |
|---|---|---|
| **A leader was elected without a committed write**, after two disks were lost one after the other. | A paused candidate added a vote that the first had forgotten to those of the second and of a witness. Votes short of a trusted majority are now [recounted](02-rejoining.md#the-recount). | TestAForgottenVoteDoesNotWaitForTheNextLostDisk |
| **A term had two leaders, and the second served a read without a committed write**, again after two disks were lost in turn. | Both voted for a paused candidate in a term that they had forgotten, were mended by that term's leader, and still reaffirmed their votes. A voter that hears a leader now withdraws its own from the recount. | TestAVoterThatHasSinceFollowedALeaderDoesNotReaffirm |
| **A deposed leader committed another entry in place of a committed write**, again after disks were lost in turn. | Each of those who had deposed it forgot that, backed its barrier while it was paused, and was mended by its successor. The larger quorum must now back the [latest barrier](02-rejoining.md#the-recount). | TestADeposedLeaderDoesNotGatherBackersFromOneLostDiskAfterAnother |
| After voters' disks had stalled during an election, the group had no leader for twice as long again. | Each allowed the others twice the time of its own last write, however long. That is now at most eight election timeouts. | TestAStallThatIsOverDoesNotPutOffTheElection |
| `/readyz` said ok on a node whose disk had failed, so a rolling restart would have counted on it. Found by filling a tmpfs under one node of three. | It asked only whether the replicas were trusted and had a leader. | `server`: TestANodeWhoseDiskHasFailedIsNotReady |
| A malformed `restore-found` crashed an empty node, after it had recorded the map. | The charter comes back from the client, and was believed. | `server`: TestRestoreTakesOnlyACharterFromItsPlan |
| A sale that began from idle had its `Once` writes refused as overloaded, beyond the first 32. | One late answer had narrowed the client's window, and only more answers could widen it. | `settle`: TestOneLateAnswerDoesNotThrottleASaleThatStartsFromIdle |
| When a node failed, a narrow window held back the questions about its writes. Newer requests could overtake those until their time ran out, as `Unknown`. | They queued for room as if they were new. A write with an open attempt no longer waits. | `settle`: TestANarrowWindowHoldsBackNoVerdict |
| On a kernel with pages of 16 or 64 KB, a large log buffer could have zeroed memory beyond its end (argued). | `madvise` rounds a length up to a page. It is now given whole huge pages. | None: our machines' pages are 4 KB. |
| A pipelined `REQ` could have taken effect after later commands on its slot (argued). | It was told `IDAHEAD` within a sequence, whose transcript was lost, and was tried again once its date had come. A sequence now stops there. | `kv`: TestASequenceStopsAtAnIDThatIsAhead |
| At a node with a backlog that had just started, a pipelined `FAILFAST` write took effect before earlier writes of its connection. | Without group time the node could not refuse it, and so took it out of turn. It now keeps its place. | TestAFailFastWriteThatCannotBeRefusedKeepsItsPlace |
