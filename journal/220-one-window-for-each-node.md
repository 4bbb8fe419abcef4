# 220. One window and one queue for each node

**Problem.** The sale was never held: 1.1% of it was refused on 15 machines, and 5.5% on 320. A model that traced those refusals found every one to be the client's own.
In a surge the client also refused 31 to 92% of confirms and releases. Credit had been tuned three times ([95](95-credit.md), 185, 189), and a fourth tuning mended little.

The causes that it traced:

1. A write could wait 300 ms for credit. A few such refusals marked an overload, whose own refusals kept it going.
2. The client could not tell a slow way from a queue, since nobody told it how long the node's queue was.
3. A new leader's credit began near zero, and the client's own deadline ended the pending holds first.
4. Replies that waited in the node's sockets were no queue to anyone.

## The design

- **The node reports its queue,** with the time for which this connection's replies wait unsent. It is two more numbers in the push `credit`, so older clients read what they did. From an older node, the client takes the shortening of the span for the queue.
- **The window** is what the node served in *round − its queue + 40 ms*. Jitter, pauses and the client's own lag are all in the round, so none has a rule. While the node has no queue, the way counts twice, so that the window doubles in each round however long that is.
- **One queue** for each node, with two lanes. `command.Write.EndsHold` knows confirms and releases by their form, for the Go client and the proxy alike.
- **An overload is proved,** at a saturated node, by 600 ms of backlog that grows fast, or by one that stands at 1.2 s. The door then shuts on new holds and reads, but not on a group that has nothing waiting.
- **A group that does not serve** keeps a cost of 256 out. After a timeout it stops counting in the window.

Gone are each group's credit, the pool with its places and borrowing, urgency, the measure of lag, and the deadline after a failover.

### Where a waiting request lives

| Option | |
|---|---|
| In the connection, already encoded (the prototype) | The group takes it for sent. Its fence and its lease go stale in the queue, an election must take it back, and the simulator runs none of it. |
| **In its group, unsent; the queue has a ticket** | It is `not-applied` on the client's own word, by the rules that were there. A turn costs one more taking of a group's lock. |

## What failed on the way

These are from the model of a fleet in `settle`'s tests, where five nodes share one bottleneck.

- **A target of 50 ms** left a queue of 75 to 80, since a window's memory fades more slowly over long gaps. The node then halved its allowances, and a newcomer had 70% of its share after four seconds. With 40 ms that test passes.
- **"600 ms, and growing twice in a row"** refused up to 11,550 calls after a pause of 500 ms at 80% of capacity. I first blamed the window's slow reopening, and then the period that holds the pause; neither fix changed a figure.
  A trace showed two other causes. The pause had lowered the estimate of the node's speed, and windows tend to equal shares, so the busiest node's backlog grew while the others' shrank.
  The estimate now passes over a stall, and what a stall has left is not evidence.
- **One more request of any cost** let 200 clients with writes of 16 KiB queue 550 ms of work, and the last verdict took 465 to 499 ms. At a saturated node a request must now fit, or go alone.
- **Counting only a growing backlog** never found the overload of one client on one group: `MaxPending` kept its backlog under 600 ms. Its refusals now count as proof.
- **A standing backlog alone** refused the last of twenty writes of 1 MiB on a slow link. One that shrinks is no overload.
- **No gift to a new leader.** [Journal 189](189-a-new-leader-takes-over-the-total.md) had found one harmful, so I left it out. Four new clients with 10,000 holds then needed 350 ms after the election, against 122 before, and my change to the test's helper hid that. A model that checked the tests found it.
  A group now brings what it holds, up to a cost of 4,096, unless a node is saturated or overloaded. The test has its limit of 200 ms again. Only separate machines can show whether that gift does harm.

## Measured

A first comparison, with an early build: five nodes on three cores and the clients on six, of a very busy machine, one run each.

| Calls refused | 1b9dac7c | The window |
|---|--:|--:|
| 200 clients at 1.1 times their closed loop | 36,703 | 6,647 |
| Jitter of up to 300 ms begins | 46,221 | 4,749 |
| 200 clients at half of it, with noise, jitter, a moving hot spot and a freeze | 3,317 | 111 |
| A kill with 21,000 holds pending: those that commit | 13,539 | all |
| Confirms refused, in five kinds of surge | 17 to 89% | none |
| Late verdicts on full links | 476 of 810 | 1 of 538 |
| Thousands served a second in a surge of 16 KiB values | 26.6 | **18.7** |
| One client floods one group, and lags by seconds: late verdicts | 0 | **10,140** |

The last two rows led to the third and fourth changes above. Reading a command's form takes about 0.5 µs, which was 17% of that flooding client's time.

## Tests

Two promises are withdrawn: that the client refuses within 400 ms what a node cannot take, and that it ends a write to meet a deadline after a failover. A test of those keeps its scenario.

| Was | Now |
|---|---|
| TestByDefaultAHeldWriteWaitsOutABurstAndThenTheQueueIsKeptShort, TestASlowNetworkDoesNotDelayARefusal, TestByDefaultAHeldWriteHasItsVerdictSoonAfterAChangeOfLeader, TestTheRefusalAfterAnElectionComesAtOneTimeout, TestByDefaultNoHeldWriteIsSilentForSeconds, TestAPatientClientsHeldWriteWaitsForHalfOfItsTime, TestAWriteThatWaitsForAFullQueueHasItsVerdictInTime | TestByDefaultAHeldWriteIsRefusedOnlyAtTheEndOfItsTime, TestInAnOverloadTheDoorShutsButNotOnConfirms |
| TestARefusedWriteThatWaitsForRoomAgainIsRefusedInTime, TestAYoungWriteInTheLineHidesNoOverdueOne | TestARefusedWriteWithLittleTimeLeftIsNotSentAgain, and the unchanged TestATimeoutDoesNotChooseToWaitOutAnOverload |
| TestByDefaultAWriteIsNotSentAgainAndAgainAfterAnElection, TestByDefaultAWriteThatNoNodeTakesHasItsVerdictSoonAfterAnElection, TestByDefaultAWriteIsSentAgainIfItsTermClosedWithinOneTimeout, TestByDefaultAWriteThatWaitedForTheOldLeaderIsSentAgainWithinOneTimeout, TestByDefaultAWriteThatTheNewLeaderDoesNotTakeHasOnlyOneTimeout | TestACaughtWriteIsRetriedUntilItCommitsUnlessItIsOnce, TestAResumedWriteThatStaysOpenAfterAnElectionIsCancelled |
| TestASurgeInOneGroupKeepsTheQueuesOfOthersShort, TestAHeldWriteThatMayHaveTakenEffectIsNotGivenUp | TestInAnOverloadOnlyOrdinaryRequestsAreClearedFromTheQueue |
| TestAnOverloadedClientTakesNothingNewUntilWhatWasCaughtHasEnded | TestInASurgeWhatAFailoverCatchesGoesFirst, TestAFailoverInASurgeHasItsVerdictsInTime |
| TestAGroupMayUseAnothersSpareCreditButNotDenyItItsOwn, TestGroupsGetAPoolsPlacesInTurn, TestAnUrgentWriteMayBorrowTwiceThePoolsCredit, TestASilentLeadersGroupsStillShareItsPlaces | TestGroupsTakeTurnsAtANode, TestAHotGroupDoesNotShutTheDoorOnAQuietOne |
| TestAGroupDoesNotUseCreditAtAnotherNode; TestAGroupThatDoesNotServeGivesUpItsPlaces; TestAClientsGroupsShareTheirRefusals | TestAGroupDoesNotUseTheWindowAtAnotherNode; TestAGroupThatDoesNotServeGivesUpTheWindow; TestAClientsGroupsShareANodesWindow |
| TestRequestsWaitInOrderForAFullQueue, TestAFullQueueHoldsBackAResendButNoQuestion; TestTheFullQueueOfASilentLeaderHoldsNothingBack; TestAProbeWaitsForNeitherCreditNorAFullQueue | TestTheWindowHasAnEnd, TestHeldRequestsAreNotOvertaken, TestANarrowWindowHoldsBackNoVerdict; TestTheQueueOfALeaderThatIsGoneHoldsNothingBack; TestAProbeDoesNotWaitForTheWindow |
| TestASlowRoundLengthensOnlyTheSpanOfAReceiverWithoutAQueue | TestNothingIsRefusedBelowCapacityOnANetworkThatHasBecomeSlow |
| TestReadsWaitOutASlowSpellAndWritesPassThem | TestASlowSpellIsWaitedOut: reads must now be as quick as writes |

Changed in place:

- The fleet's `lastVerdict` is the first verdict of each write that was open at the election. It was the end of every write that had been called by then.
- TestByDefaultAVerdictDoesNotWaitForOneConnectionsBacklog and TestInAnOverloadAnOldWriteIsNotSentTwiceAtOnceEither look for the verdict, and not for the call's end. TestACaughtWriteThatWaitsAtTheNewLeaderIsCancelled is about the proxy.
- TestAWriteWithLittleTimeLeftIsRefusedUnsent and TestARefusedWriteWithLittleTimeLeftIsNotSentAgain wait until little time is really left.
- TestRefusalsEndWithTheSurgeThoughTheNetworkIsSlow has a surge of 2 s, since a cold client on a long way refuses nothing in the first.
- In TestANodeThatKnowsOfNoLeaderDoesNotKeepResumedWritesFromOneThatDoes, that node serves one write before it gets all.
