# One rule for empty folders

**The problem.** Three known issues had one root: an empty folder was allowed to do more than it has evidence for.
It could be the fourth voter after a power cut, beside an old copy, and a write was lost ([L2](bugs/L2-an-empty-node-beside-an-old-copy.md)).
It was admitted without the placement group, so on a map that might be old (M102). And it guessed its cluster from `--join` (X12).
Each entry said "cannot be mended", and meant "while an empty node must be able to end a wait, and to join unnamed". The customer never asked for either.
That promise also cost a second way of agreeing: incarnations reserved on a majority of the nodes, in two step sizes, and replacements spread by hearsay.
And a new node that applied at several members at once was taken for its own replacement: 1 of 120 in one run.

**The rule.** An empty folder joins only a cluster that it names, by a commit in the placement log, while its groups serve without it. It ends no wait.

| Option | Why, or why not |
|---|---|
| Detect copies by inode or birth time | Misses snapshots that are rolled back, and refuses moved folders. Argued in L2. |
| Treat the placement group as possibly moved, and keep the rest | Mends M102 alone, and already gives up admission without placement. |
| More evidence from `--join` | Patched three times. The stranger that has the only address looks like an order to join it. |
| **The rule** | Chosen. Starting an empty node was a silent `recover --yes`: both need the same majority of logs. |

**The commit** records the folder's random mark. The same mark again changes nothing; another gets the next incarnation.
New numbers begin at 2^62, above any that d6876b1 can have reserved, so its reservations need not be read. A replacement that it left unpublished is committed by whichever node has it in its record, the replacement included.

**Names.** The random name stays the cluster's identity, in handshakes, maps and clients. A chosen name is a second one, and counts only for admission.
A chosen name cannot have the form of a random one. Otherwise a drill that restores onto nodes with copied settings would answer to the real cluster's random name.
An empty node that finds two clusters of its chosen name waits. If only the wrong one answers it cannot know, since it has no memory; the random name rules that out, and `verdict local` uses it.

**Wrong guesses.**
- We first took the prototype's rule, that no blank voter ends a wait. But an old copy that is *proved* old is blank too. Four of five with one old disk then needed an operator, though an unproved copy did not, and nobody had withdrawn that.
  TestReplacingAMissingNodeDoesNotLetAnOldDiskCount showed it on real processes; no story in the simulator did. A doubt now says which kind of blank it is. A damaged disk counts as empty.
- A reservation displaced nobody, but a commit does. So a late application, from a process that has since stopped, would end the folder that runs now.
  The member therefore calls the applicant back between reading the map and swapping it, and drops the reports of nodes that were replaced since its survey began.
- Surveying between that read and the swap would be simpler. But a survey takes a second beside a silent node, and the map changes every second during moves. Argued, not run.

**Cost.** After a power cut, five nodes with one empty wait for the grace period; three with one empty, or four of five, need `recover --yes`. Two or four replicas that lose half of their disks have lost their majority. `init` no longer admits an emptied founder.

**What is left.** A node's groups are those that the committed map or any answering replica gives it. A promotion that is not yet published, whose order was taken back, and whose witnesses are all down, is missed. That is one lost disk, which the group allows for.

**The proof.** `rejoin` leaves blankness out, since it only forbids. `two_disks` now has it, and proves more than before: if either lost disk is empty, nobody need answer in time. Without the rule, L2's run breaks it. The simulator has the same planted bug.

**The limits, checked.** For two old copies, take the history in which the write was never made and the fifth voter died. The four disks and every message are the same, and the fault model says that the group serves. For one replica, the twin is a crash at the moment of the copy. Both hold.

## Tests that changed

| Was | Is | Why |
|---|---|---|
| sim: TestAnEmptyNodeEndsTheWaitAfterAPowerCut | TestAnEmptyNodeDoesNotEndTheWaitAfterAPowerCut | No leader until a vouch; then the same checks. |
| TestAfterAPowerCutVerdictsDoNotWaitForALostDisk (empty, of four in five), TestAHoldThatCameBeforeTheLeadersFirstReadingDoesNotEndEarly | the same | The operator vouches; the checks stay. |
| TestAnEmptyNodeBesideAnOldCopyLosesNoWrite, TestAFolderIsNeededIfThePlacementGroupHasMovedToItUnseen, TestAnEmptyNodeDoesNotJoinAStrangerThatHasItsOnlyAddress | the same | Lost their marks. The first also demands a refusal. |
| sim: TestTheOnlyReplicaServesNothingFromAnOldCopy | e2e: TestTheOnlyReplicaServesAnOldCopyAsItWas | A limit. |
| TestEnough, TestPlantedBugs, TestOutageHasTheMildestRemedy | the same | New cases. `RRRE-` needs a vouch, and the advice to start an empty node is gone. |
| TestAFolderIsNeededUnlessTheOtherLogsHoldEveryWrite | TestAFolderIsNeededWhileItsGroupsHaveNoLeader, TestAFolderIsNeededUnlessAMajorityServesWithoutIt | Every old case is now a refusal. |
| TestAMapThatLacksAReplacementDoesNotUndoIt | the same, on the record; TestAReplacementThatAnOlderReleaseBeganIsPublished | The call `replacement` is gone. |
| TestAnAbandonedReplacementDoesNotDisplaceALaterOne | the same | With real applicants and a vouch. The abandoned applications come again. |
| TestANumberThatOnlyAMinorityKnowsStaysBelowTheMajoritys | TestAMinorityAdmitsNoEmptyFolder, TestAnEmptyFolderOutranksAReplacementThatAnOlderReleaseAbandoned | A minority gives out no number. |
| TestANodeAtAnothersAddressDoesNotAnswerForIt | the same | The addresses come by a map. Its check of a reservation's step has no scenario. |
| TestEmptyNodesThatWaitShareTheirSurveys, TestAnEmptyNodeIsNotAdmittedInThePlaceOfOneThatHasBeenRemoved | the same | The application names its cluster, and the answer is a map. |
| TestAnEmptyNodeJoinsTheClusterThatMostOfItsHintsAreIn | TestAnEmptyNodeWithoutANameJoinsNoCluster | Withdrawn. |
| TestAnEmptyNodeJoinsThroughTheOneAddressThatAnswers, TestDataFolderKnowsItsOwner, TestPeersRefuseAReplacedProcessByTheMapAlone | the same | The empty node has `--cluster`, as in all shared fixtures. |
| TestInitFinishesWhatItBeganButFoundsNothingTwice, TestInitDoesNotEndTheLastCopies | the same | `init` refuses every emptied founder. In the first it joins after a vouch. |
| TestReplacementHoldsWhilePlacementIsDown | TestAReplacementWaitsForPlacementAndThenHoldsWithoutIt | It waits first; all later steps stay. |
| TestDataFlowsWhilePlacementIsDown | the same | The wiped node waits, and votes once placement is back. |
| TestEmptyNodeAtANewAddressEndsTheWait, TestEmptyNodeAtTheOldAddressEndsTheWait | TestEmptyNodeAtANewAddressJoinsOnceTheOthersAreVouchedFor, TestEmptyNodeAtTheOldAddressJoinsOnceTheOthersAreVouchedFor | Withdrawn. No write may be lost, as before. |
| TestAnEmptyNodeBesideItsOnlyPeerMendsItself, TestTwoEmptyNodesOfFourMendThemselves | TestEmptyNodesWaitIfTheyAreHalfOfTheVoters | Withdrawn. The real folders stay good. |
| TestAnEmptyVoterThatTheMapDoesNotListYetMendsItself | TestAnEmptyVoterThatTheMapDoesNotListYetWaitsForItsGroup | With a vouch, and two of five for two of four. |
| TestRecoverAcceptsNoLossInAGroupThatNeedOnlyWait | the same | The node loses its log and snapshots, and keeps its identity. |
| TestNodesThatReturnAfterALossyRecoveryCommitNothingThatIsThenLost | the same | The emptied nodes join after the vouch, not before. |
| TestAMemberWithAnOldMapDoesNotEndTheLastCopies | the same | The refusal names the placement group. |
| The audit's plans `cold-starts` and `replace` | the same | Where an empty node ended the wait, they check that it does not, and vouch. |

## The independent check

By a model that did not write the design, on real processes. Nothing was lost.

| Tried | Result |
|---|---|
| L2 itself: a write on three of five, then an old copy, a lost disk, and the third away for three grace periods. The lost disk is empty, or lacks its log, its snapshots or both, and then starts twice | The four refuse throughout, and the write is there once the third is back: 4 of 4. |
| Two old copies, and the third back within the grace period | The same. |
| A disk wiped at each step of a move: the old voter's, the new one's or a third | 18 of 18 mended themselves; see [journal 86](86-a-move-is-a-swap.md#the-independent-check). |
| d6876b1 killed just after it has admitted an empty folder, with and without a placement group | The folders open whole, and the replaced one exits with 5. |
| The audit's plans `disks`, `cold-starts` and `replace`, at 5,000 calls a second | 627,000 calls, none wrong or late. |

**By reading,** a disk that is damaged *and* proved to be an old copy counts as an old copy at its next start. Beside another old copy, that is the limit of two old copies.
But the fault model said that any damaged disk is safe there. It now says "unless both are old copies". It also stated the limit of one replica twice, and still named L2 and L4 as known issues.

Every test that the change removed is in the table above, and none of those that stay judges fewer requests.
