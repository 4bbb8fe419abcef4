# 181. A third check: rejoining, risky changes and changed tests

A model that wrote none of them checked the commits from 69a0d942 to 7aa85f99. **It found no wrong answer and no lost write.**
The commits that only divide types or rename were checked through their tests and planted bugs, and not read line by line.
Nor were those on suspecting noisy nodes, relays, the controller and the pacing of moves and intakes. After fb082292 the check was by reading and 300 seeds, with no audit.

## One regression

351f036f gave a backlog a cutoff of its own, which was set only once cancelling began. `askAboutResends` uses the same test to spare a backlog.
So after an election, a node without a replica asked the new leader about every waiting write: 2,937 questions beside 64 forwards, for a backlog of 3,000. No test noticed.
It is mended, with TestANewLeaderIsAskedOnlyAboutWritesThatCameAfterItsElection. Its cost in time was not measured.

## Rejoining

[Journal 177](177-two-waits-and-a-search.md) is right that the proof needs no new step. `proof/run` holds, with 474 of 474 obligations. But the models did not change, so that says nothing of the code. This does:

| Between the request and the vote's leaving, the voter | Then |
|---|---|
| hears a leader, fetches, or finds its disk old | The grant ends, and it keeps its trust. |
| enters a later term | It keeps its trust. |
| takes a tail | The grant stays. **No order of the model's steps would allow giving up trust now:** `take_tail` needs trust, and `grant_vote` a log no newer than the candidate's. The guard prevents it, since writes are collected one at a time, even if they share a sync. |

A start that is put off is not quite a lost message, since the leader notes that it was heard. But neither the gate nor Raft is told.

- TestAVoterThatHasTakenATailSinceItsVoteKeepsItsTrust fails without that guard. It and TestAVoterWithAWriteUnderWayKeepsItsTrust each catch a new planted bug.
- TestALostDiskThatIsPutOffAtASlowBarrierLosesNoWrite combines both new rules with a lost disk and the winner's crash. It passed 1,500 timings once, and keeps 20.
  Wrong guess: its first form demanded an election by three voters in doubt and an empty one, which the rules forbid.

## Other changes

Each new test fails with the fault in the last column.

| Change | New test | Fault |
|---|---|---|
| Founders share syncs | TestEachOfManyBootstrapsAtOnceIsDurableWhenItReturns | No wait for the sync |
| Replies with outcomes | TestEachPartOfASequenceGetsItsOwnResponseOrNone | A reply that does not fit leaves no gap |
| Reads use a prefetched record | TestAnAnnouncementThatIsOutOfDateChangesNoAnswer, of 68217f16, merged with a like one from this check | No check of the record's number; or none of expiry, which it missed while it tidied after every entry |
| Reading the log ahead | TestBatchesOfEverySizeInALongSegmentAreReadWholeAndInOrder | A buffer reused too soon, in the parallel decoding that 9cccc300 took back |

These ran once on real processes:

- Five backups of 200,200 keys: one with a node frozen midway, two at once, and two with a node killed midway. Each was restored, and every value was right.
- Plain writes after idle spells, with an election timeout of 10 s, since an idle host no longer wakes for leases. None was refused.
- The end-to-end tests of power cuts, full disks and backups, after files began to be freed in steps. All passed.

## The audit

Most runs shared four cores with the proofs or other tests, at 4,000 calls a second unless named.

| At | Plans | Result |
|---|---|---|
| d99a0135, with a proxy | `kills`, `disks`, `cold-starts`, `unsynced` | Passed. |
| | `upgrade` from 69a0d942 | Every answer was right and in time. The check `upgrade` failed twice, since that release has today's level, and so nothing to finalize. The README now asks for the level before. |
| | `cold-losses` | None wrong, **142 late**, up to 4.2 s |
| d99a0135 | `stalls` | Passed. |
| | `cold-losses` | None wrong, **1 late**, 602 ms |
| 6d0824aa with `-race`, a proxy and 1,000 a second | `pauses`, `deposed` | No race, none wrong, **2 late** at a node that ran a tenth of the time. Not traced. |
| 0d0b1020, with a proxy | `unsynced`, `copies`, `jumble-marks`, `fewer-groups`, `pending-go` | Passed. |
| 0d0b1020 | `pending`, `upgrade` from 7ce2934a | Passed. |
| | `pauses` | None wrong, **one empty page of the feed** 1.6 s after a change |
| fb082292, with the change below | `pauses`, `deposed`; with a proxy `kills`, `sleepers`, `rush` | Passed. |

That page looked like a stale read at a node that had just woken. But the recorder drops a pool's changes, so it recorded a page of nothing else as empty.
The next change in the log was a pool's, and one request in ten has `COUNT 1`. The record lacks the count, so that is an inference. It may also explain the one late page at da4a2dc3.
**The recorder now leaves such a page out.** Every page that was really empty is judged as before. That change has had no independent check.

The late replies of `cold-losses` were all on ordinary connections, behind a command for a group that waited out the grace period. That command was refused, or timed out in the proxy, before its group had a leader.
The judge counts a reply as in line only if that group elects first, or the client gives up. A throwaway judge that allowed for the proxy's timeout found none of the 142 late, and the slowest at 85 ms.
**The judge is unchanged,** since that would judge fewer requests. Its README names the limit.

## Existing tests that changed

No test function of 69a0d942 was removed. Two were renamed.

| Commit | Test | Finding |
|---|---|---|
| 977ef17f | TestAnOldCursorIsGoodAtANewReplica | Stricter: it compares the changes. It fails if the fetched ones are dropped. |
| 977ef17f | TestRetentionChangesUnderFaults | It allows one more reason, but now demands that the write was never forwarded. It fails if a replica calls an expired ID `overloaded`. It cannot see a forward within the leader's own node. |
| 67ced10f, 351f036f | The two stories of P2, and that of N6 | Stricter: they have lost their marks. That of the slow barrier fails without its rule. |
| 3650746c | TestASilentNodeIsSentFewRepeats | It allows 60 standings for 44, and no probe for 100, and leaves out the node without a replica. That is the new rule, and it fails without either half. Journal 176 does not name it, as it was minutes old. |
| 585f4352 | TestACaughtWriteIsOnlyAskedAboutIfAResendCouldDoHarm | Its case of an overload is reversed, as the rule is. That is safe: TestImpatientBurstsGetNoWrongAnswer fails if a resend that is shed speaks for the first attempt. |
| 3904b2ea, 12acad6f | The tests of spread reads | Other groups now have a queue too, which the new rule needs. One range moved from 20–40 to 29–44, which is narrower. |
| 7ed72edc | The simulator's `prompt-unknown` | A skipped part is timed until it is handed back, and again once it is resubmitted, as before. Only the wait behind earlier commands is left out. |
| fa64ac86 | The audit's `restore` | The same checks. The disks are now really full. |
| 216c779c | A saved failure of TestAgainstModel | Replaced by a test of its bug. |
| b63d9f26, 67ced10f, 9c9a52c6 | Planted bugs that moved with their code | All 21 were run, and caught. |
| 6c0b4ec9 | The fleet's case `age` | At a small size it now replaces no node. Despite its name, TestEachCaseOfBenchFleetRunsAtASmallSize runs neither it nor `groups`, `grow` and `restart`. Each ran once here; they would add 23 s. |
| 05ed3ad0 | TestReplacedSnapshotErodesOnlyOnceItIsDurablyGone | Stricter: it waits for the last step too. |
| be515929, 9d3593ca, 08e27cfb, 6b37dcef | The proxy's start, the formats, late reads, the pacer | They gained cases. |
| 4015512d | TestReferenceIsCurrent | It compares the connection flags once, and not for each command. |
| d1f6e217 | TestLeadersGoToThePreferredZoneAndReturnAfterItsOutage | Looser under load, where it allows four leaders against two. It still demands three each once the writes pause. Only read. |
| 107bdfaa | TestGatheredRepliesDoNotWaitForAGroupThatIsStuck | Removed with its mechanism, which was an hour old. |
| Others | | New names, and repeated lines folded into helpers. |

TestIDAheadIsPassedOnOnlyIfNoOtherCopyIsOpen fails without its rule, as journal 175 says.

## The promises

[One list](../audit/PROMISES.md) now has them all, and the audit's README none. Three are new to it: empty folders, leaders that stay, and the packages for Python and Node.
Its gaps are in bold: nothing checks the customer's whole scale, wrong clocks are only simulated, and the time in which a node refuses a `FAILFAST` write is checked only loosely under load.
