# 298. A review of the critical path

A model that wrote none of them reviewed node checks ([272](272-one-check-for-a-node.md)), plain appends ([270](270-a-followers-short-path.md)), paired writes ([271](271-one-sync-for-an-intake.md)), homes, zones, bundles and warnings of pauses.
**It found no lost write, stale read, false verdict or hang.** It found one older cause of late verdicts, and mended that itself: [bridge-1](bugs/bridge-1-a-starved-leader-looked-for-no-relay.md). Nobody else has reviewed that fix.

## Still open

- **The audit's plan `copies` fails `id-window`,** at ec79676d too: twice in each of two runs, by IDs that were 33 to 42 s past the retention period. Each took effect once.
  By the record, the manual was kept. That plan's election timeout of 1 s lets an ID last up to 10 s past an outage, and no group served for 5 s on end. The judge allows 21 s of service, and counts a gap of up to a timeout as service. It is unchanged.
- **Two nodes that are cut off together** said no `unknown` in 0.9 s, where one alone takes 0.55 s. So it was at ec79676d. That broke `no-silence` four times in `zones`, by 26 ms at most.

## What the tests had missed

| Planted | Noticed by | Now caught by |
|---|---|---|
| A pair of writes without `RWF_DSYNC` | no test of `vfs` or `wal` | TestAPairOfWritesOutlastsAPowerCut |
| A leader that keeps an edition when its voter's node is replaced, and so serves a stale read | no story of node checks | TestAReplacedNodeThatWakesConfirmsNoReadOfADeposedLeader |

The audit's Go clients had used neither homes nor zones. The plans `homes`, `zones` and `rush-homes` do.

## Runs

All nodes and the recorder shared two cores of a busy machine, at `-rate 3000`. Each plan ran once for each build. [The list of promises](../audit/PROMISES.md) names the checks.

| Build | Plans | Calls | Wrong | Late |
|---|---|--:|--:|--:|
| dc1a1d60 | `deposed`, `one-way`, `rush` | 265,169 | 0 | 0 |
| | `copies` | 62,701 | 2, above | 0 |
| | `sleepers`, with 256 groups | 32,122 | 0 | 3; at ec79676d, 13 |
| | `upgrade` from 1b9dac7c, with 128 groups | 681,947 | 0 | 153, not traced |
| a9c06358 | `homes`, `rush-homes`, `unsynced` | 417,395 | 0 | 0 |
| | `zones` | 267,558 | 0 | 4, above |
| with bridge-1's fix | `kills`, `partitions`, `one-way`, `deposed` | 429,541 | 0 | 0 |

`chaos` has a client with homes. It passed through an upgrade from 1b9dac7c with 16 groups (494,647 operations), and with its default faults after the fix (185,954).

| `chaos --faults bridge`, 40 s each | Runs that broke `prompt` |
|---|--:|
| ec79676d, seeds 291 to 294 | 3 of 4 |
| Before the fix, the same seeds | 2 of 4 |
| After it, seeds 291 to 293 | 0 of 3 |

- The simulator passed 4,500 fresh seeds before the fix, and seeds 1 to 3,000 after it. With node checks forced on, all stories passed but two that need `LeaderCheck`s to count or to drop.
- 30 rounds of TestPowerCutsUnderLoadAndDuringTheStartLoseNothing passed.
- A pair was stored, or got its true error, when `io_setup`, `io_submit`, `io_getevents` or `flock` was refused, on a short write, and on a full ext4 with and without a reserve.
- Warnings of pauses were only read. XFS was not tried.

## Changed tests

| Test or judge | Finding |
|---|---|
| TestOnlyAPacedNodesEntriesWaitForASync | It follows the new wait. A vote and an unpaced node still wait for nothing, and a vote now also ends a wait. |
| TestThePeriodOfWritesIs…, `log_test.go`, `large_batch_test.go`, the codec's samples, `settle`'s fleet | The same demands, or more. |
| TestEachWriteOfAPairHasItsOwnError | It skips only an offset at which a plain write succeeds. A negative one always fails. |
| TestCollectionsAreForecastAndSaved | Shortages begin later. The demands are the same. |
| TestAHiddenHangUpEndsALeaseWithinItsBound | The same assertion, on a hang-up that really is hidden. |
| The simulator's `isQuestion`, `sentWrites` and `judgeOrder` | A node check changes nothing at its receiver. Fewer writes can now explain a decided one. Resent pipelines are now judged too. |
| The checker's `isTransaction` | It decides only which check counts a case, or is blamed. |
