# Parts that cannot reach the whole

**Problem.** The files were small, but five types were not. Each method of `replica.Replica` or `server.server` could touch every field,
so a reader could rule nothing out. `api.conn` had three parts, but every call pointed to its whole connection, and the pipeline to the whole server.

| Declared methods, and fields | Before | After | What left it |
|---|--:|--:|---|
| `replica.Replica` | 236, 38 | 153, 30 | `rejoin.Self`; `grouptime.Keeper`, `FloorHold` and `Marker`; `catchup.Receiver` and `Saver`; `peerSet`, `proposer`, `diskQueue`, `messenger`, `raftNode` |
| `server.server` | 172, 42 | 28, 21 | 18 parts; the largest are `identity` (23 methods, which only read) and `recoverer` (16) |
| `api.conn` | 86, 3 | 81, 4 | `call.conn` and `pipeline.server`; a pipeline now sees six of the server's fields |
| `store.Store` | 80, 19 | 57, 19 | `folder`, `logTokens`, and the writing of retired files |
| `origin.writes` | 65, 35 | 52, 31 | `finisher`, `questioner`, `renewer`, `ageing` |

`origin.Tracker` itself had 25 methods and was left. `identity`, `folder` and `finisher` are embedded, so the whole can still call them by their short names.
What changed is that they cannot see it. `TestPartsDoNotPointToTheirWhole` keeps that so for `Replica`, `Tracker`, `server` and `conn`.

## Options

- **A base struct that every part embeds.** No method would have changed, but each part could still have driven Raft and the disk.
  Only argued. What remains of it is `view` and `identity`, which parts are to read. Go cannot enforce that.
- **Interfaces everywhere.** That adds a call for each operation. Parts on the hot path get pointers to concrete types.
  `catchup.Follower` is an interface, and is called only while a replica is behind. The slow log's is called only for a slow command.
- **Packages for the server's parts.** Nearly all need the record, the calls and the verbs' types, which would all have been exported.
  Only argued. They are types, and `wire.go` lists what each gets. In the core, the parts that had a package to go to went there.
- **Reads as a part of `Replica`.** They need the leader, its poll, ledger and proposer, the clock, the feed and `drain`. That is the whole again, so they stayed.
  For the same reason `store.draft` and `store.recovery` still point to their `Store`.

One order of events changed. The transport can report a superseded link while the node is being started, before the part that answers exists. That call now waits for the start to end.

## Checks

- The simulator's digest of 300 seeds is `37897fb71af41ef4` before and after the split of `Replica`. Each later step in the core kept that of 60 seeds.
- All planted bugs compile, and the 23 in or beside moved code were planted and caught.
- `BenchmarkPipeline` on four shared cores, in turn: 879, 853 and 852 ns a command before; 828, 952 and 859 after; 3 allocations in 600 commands for both.
  The core was not timed. The compiler's list of escapes has no new kind of allocation there.
- A rolling upgrade from 7ce2934a passes, and so do the tests on d6876b1's folders.

## Names

Verbs between nodes, stored fields and the names of marks keep their spelling: `charter`, `plant`, `planting`, `ledger`. Older entries use the old names.

| Was | Is |
|---|---|
| `Worth`; `bar`, its `height`; `Barred`, `MayBar` | `Priority`; `threshold`, its `minimum`; `AlreadyRefused`, `MayRefuse` |
| `Charter`, `drawUp`; `Remains`; `Plant` | `FoundingPlan`, `newFoundingPlan`; `HaltedCopy`; `Bootstrap` |
| `election.Field`; `Seeker`, `Knock`, `ripe` | `election.Election`; `Rejoiner`, `Hear`, `graceBegan` |
| `welcome`, `mend`, `hearsay`, `stirred` | `sendAdmission`, `handleLostEntries`, `ownHeartbeat`, `mayBeReady` |
| `disband`, `recite`, `spurned`, `shunned`; `heir` | `answerParts`, `answerPart`, `avoidedRelay`, `localFailed`; `successor` |
| `ledger`, `intake`, `arrival`, `watch`, `sighting`, `afterglow` in `server` | `changeLog`, `restoreBuffer`, `restoredGroup`, `poller`, `polledNode`, `stayBusyFor` |
| `loan` in `api`, `engine` and `sim` | `overcommitted`, `polledReader`, `memoryShare` |
| `grant`, `hurrying` in `api`; `lull`; `givenUp` | `roomAnswer`, `dismissing`; `longWait`; `logTokens` |
| `strike`, `inflict`, `torment`; `ghost` | `injection`, `inject`, `injectFaults`; `notAppliedWrite` |
| `betrayal`, `ambush`, `censor`, `regret`, `haunted` in `sim` | `targetedDiskLoss`, `onSend`, `dropIf`, `writeAndCancel`, `hasLeftoverReplicas` |

## Dead and repeated code

`deadcode -test` finds only the public `client.AdminAny`, and staticcheck nothing. Both pass over exported methods of types that reach an interface.
A count of uses by the type checker found three more, and three counters of the store that nothing read. They are gone.
A search of the comments for earlier releases found only what reads old data, or serves an upgrade.

Of 404 pairs of passages that share six lines, 402 are left. Outside tests, those among the largest 200 are nearly all imports, codecs of one shape, and the proofs' examples.
Comparing whole functions with their variables renamed found the real ones: `resp.AppendBulks` replaces three, and `Members.VoterNodes` two.
`onOwnThread`, of six lines, still stands in two packages of the lab.

## What failed

- A planted bug's *replacement* named the old receiver. Without `-plant` only the text to be replaced is checked, so that showed only when it was planted.
- A new test helper was given the name of an old one with other steps. The compiler refused the second declaration; had only that been renamed, three stories would have run the wrong steps.
- Two of the rolling upgrade's tests fail from 69a0d942 for as long as both releases have level 9: there is nothing to finalize.

**Tests.** No limit, timing or assertion changed, and none was removed.

- They build the new part in place of the whole: `TestAVeryOldWriteHoldsTheFloorOnlyWhileTheTableIsSmall` (now in `grouptime`), `TestTrimmingTheLogLeavesAnAppendInsideRaftWhole`,
  and those in the server's `level`, `moved`, `record_unreadable`, `starting`, `strangers` and `unmounted` files that made a `server` themselves. `TestPlantedBugs` has the new paths and names.
- The same statements moved into a helper: `TestAResendDoesNotShareAnIDAHEADAtANodeWithAFastClock` and `…AfterALeadersEstimate`; the two `TestNodesThatHaveMoved…` that call `newMovedRig`;
  and the callers of `writeWithDeadLeadersDisk`, `expectResentHoldAfterPowerCut`, `startWithoutLogOrSnapshot` and `restartTogether`.
- Renamed with their subjects: `TestReleasesAndConfirmsInOtherWordsHaveTheirWorth` and `TestRestoreTakesOnlyACharterFromItsPlan`.
