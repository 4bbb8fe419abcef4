# Plain names, and no work in an initialiser

**Problem.** Many names were metaphors that a reader could not guess. `patience` alone stood for some twenty
durations, a deadline and a context. And 262 `if` statements outside tests assigned or called in their initialisers.

**Choice.** One throwaway program renamed each object by its declaration, with the type checker's information, so that
one word could become a different name in each place. Another moved every initialiser that is not a `:=` before its `if`.
No scope changes by that. Eight were in an `else if`, and became an `else` block, so that they run no more often than before.
Both were scripts, applied to the newest code, since a rename made by editing would have conflicted with every other change.
`gopls rename` was not tried: it takes one name a call, and there were about sixty.

Older entries use the old names:

| Was | Is |
|---|---|
| package `lobby`, `Lobby`, `Ration` | `connlimit`, `Limiter`, `LimitedConn` |
| package `undertaker`, `Hire` | `fastexit`, `Start`; the process keeps its name, which operators see |
| `patience` | `candidacyDelay`, `replyTimeout`, `balanceDelay`, `GuestTimeout`, `maxWait`, `attachDeadline`, `graceSegments`, `testTimeout` and others |
| `Cramped`, `hobbled` | `LackingRoom`, `votersUnfit` |
| `atlas` | `mapCache` in `node`, `placementState` in `server`, `clusterMap` in `sim` |
| `pace` | `versionLimiter` in `replica`, `changeBackoff` in `server` |
| `doors`, `namesakes`, `standstill` | `security`, `joinAnswers`, `stallState` |
| `roster`, `edition`, `farewell` | `peerSet`, `mergedMap`, `removalGrace` |
| `doze`, `stride` in `engine` | `pollTimer`, `frameBatch` |
| `brake`, `shelf`, `shelved`, `supply`, `noter` | `logThrottle`, `snapshotSet`, `snapshotFile`, `preallocator`, `noteWriter` |
| `chronicle`, `chapter`, `shelf`, `diary`, `drag`, `entrance`, `errand` in `sim` | `referenceLog`, `committedEntry`, `groupImage`, `contactLog`, `linkDelay`, `appendTimes`, `clientCall` |
| `errand`, `speller` in `load` | `gatewayCall`, `orderEncoder` |

**Check.** The simulator's digest of 300 seeds is `37897fb71af41ef4`, of 640,941 calls, before and after. Every planted bug still applies.

**What failed.** `snapshotDir` for `shelf` clashed with a method, and a text substitution that was meant for comments broke a test's field. The compiler found both.

**Left.** `deadcode -test` finds only `client.AdminAny`, which is public. Of the 25 largest of 401 pairs of similar passages, most are in tests
or are codecs of one shape; none was changed. `strike`, `ghost`, `bar`, `Worth`, `Charter`, `Remains`, `loan` and others are still metaphors.

**Tests.** No limit or assertion changed. Five were renamed with their subjects: `TestPatienceEnds`, `TestHandshakesThatWaitLeaveHalfOfTheLobbyFree`,
`TestRecoverOfManyGroupsIsNotCutOffByTheLobby`, `TestUndertakerIgnoresSignalsAndFollowsACleanExit` and `TestProcessOutlivesItsUndertaker`.
