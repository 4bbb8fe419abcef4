# 199. Tests that failed by chance

**Problem.** One run of CI failed with `the show's writes is 13957, want 14000 to 15000`, and nothing had changed that count.
This entry covers the search for every such test, in all packages but `e2e` and `internal/server` itself.

## The load generator's tests

Each run drew a new seed. These figures lay within five standard deviations of a bound (8 runs each, so the margins are rough):

| Figure | Mean | Deviation | Bounds | Margin |
|---|---|---|---|---|
| the show's writes | 14,238 | 104 | 14,000 to 15,000 | 2.3 |
| the median of the writes that a stall hit | 128 ms | 7.8 | 100 to 200 | 3.6 |
| seats in a read | 1.95 | 0.054 | 1.75 to 2.15 | 3.7 |
| commands before the opening | 400 | 20 | 300 to 500 | 4.9 |
| reads a write | 5.02 | 0.097 | 4.5 to 5.5 | 5.0 |

The first bound took 95% of all writes, 14,500, to go to the show. But far more of the quiet sale's holds win, and their confirms take turns that were drawn for the show.

- *Wider bounds* would check less.
- *A fixed seed alone* is not enough. A hold that wins draws a number, and the scheduler decides which of two workers wins, so all later draws shift.
- *Chosen:* a fixed seed, and separate dice for the mix and for the writes. The last three figures are now the same in every run. The first two are compared exactly with what the store and the observer saw.

In 55 runs, what still varies has a margin of 6.2 or more, or a bound that it cannot pass.
The counts of violations for two planted flaws have less, since they spread far upwards. The smaller has a mean of 28 and must be 1; the least of 1,322 runs was 10.

## The search

All of it ran on five cores, which had three to six times as many processes to run.

| Method | Amount | Failures |
|---|---|---|
| Each test that has goroutines or sockets, alone, plain and with `-race`, at GOMAXPROCS 2 and 32 | up to 300 runs each; the slowest once or twice | 2 tests |
| The same, with the process stopped for up to 150 or 250 ms several times a second | up to 200 and 100 runs each | 2 in the product |
| Whole packages, each run in a new process | 1,900 runs | 1 test |
| Counts of each statement, compared between two runs | the core, the models, `settle`, the simulator | all equal, but in `kv` and `eval` (fresh inputs) and a few counts in `placement` and `check` |
| The five property tests, which draw 100 fresh cases in CI | 25,000 to 50,000 cases each | none |
| The 19 fuzzers, which get 50,000 inputs in CI | 245,000 to 6 million each | none |
| `compare` | 46 runs | none |

Stopping the process found what load alone did not. The store's slowest crash tests ran only about four times each, and the simulator's three large tests not at all.

`TestBytesThatNeverArriveDoNotCountAsDelivered` failed once in 790 runs: bytes reached a peer that had been closed. That needs a live node of the same name on the freed port,
and other copies of the package's tests were running in the same network. So the search itself is the likely cause. It did not recur alone, and the test is unchanged.

## Two faults of the product

**A client took an outage for an overload.** `TestAnOutageIsNotDialledForEachRequest` had a write refused as overloaded. With its outage lengthened to 1.3 s, that happened in 6 of 450 runs.
A group with nothing outstanding takes the time of its leader's latest answer from the pool. If another group was served first after an outage, this one never noted the gap, so the outage counted as a wait for credit and its backlog was refused at once.
The verdicts were true, but needless. It now notes the gap if a request has waited through it: 0 of 900 runs. `TestAnOutageThatEndsForAnotherGroupFirstIsNotTakenForAnOverload` fails without that.

The first guess was that a node's refusal had ended the outage. That has the same effect in a story, but no node had refused anything.
To let every refusal end an outage failed `TestATimeoutDoesNotChooseToWaitOutAnOverload` and `TestARefusedWriteWithLittleTimeLeftIsNotSentAgain`, so it was dropped.
A backlog is therefore still refused at once if the first answer after a silence says overloaded.

**Reads allocated after a pause.** For a while after the process has been stopped, each read asks the kernel about its socket, which cost nine allocations. `TestCommandsDoNotAllocate` then failed, 6 times in 16.
The closures are now reused: 0 of 300 runs with pauses. `TestAskingAboutInputAllocatesNothing` needs no pause.

Neither of the two tests that found these was changed.

## Changed tests

| Test | Change | Why it is as strict |
|---|---|---|
| All of `internal/lab/load` | The seed is fixed. It is the first that was tried. | The bounds are the same, but for the next two rows. |
| `TestOnSaleOpensFromIdleAndMoves` | The show's writes must equal those that the store got for the shows' groups. All writes must be within 3% of what the mix gives. | The bound was 3.4% either way. The bounds on each show's commands stay. |
| `TestImpactSeparatesTheWritesThatWereHit` | The number and the median of the writes that were hit must equal those of the observed writes. | The median could be anything from 100 to 200 ms. |
| `TestHistoryHasEveryWriteAndSampledReads` | It uses the compressor once before its bubble. It crashed with `-count=2`. | No check has changed. |
| `TestAReleasedConnectionDeliversWhatWasQueued` | It connects first, and takes the link from the ticker. In 2 of 48 runs the link counted a slow machine as a silent peer, and dropped frames as it should. Now 0 of 120. | The frames and checks are the same. It fails if `release` drops the queue. |
| `TestYieldLetsTheReaderOfAReadyFileRun` | Each round waits for the reader after it has been judged. About 1 run in 100 had under 100 prompt rounds, and as few as 4; presumably one late wake spoiled all later rounds. | The bound is still 100 of 200. The least of 3,000 runs is 193, and a `Yield` without its pipe scores 0. |
| `securePair`, in the tests of `socket` | It waits for the server's handshake too. The race detector once caught `TestTLSIsOfferedAndReadWithoutWaiting` reading beside it. | It now checks that handshake's error. |
| `TestDamageIsHarmlessOrMakesBlank` | If none of 40 harms has mattered, it goes on, up to 160. It never failed, but one seed had 11.3 that mattered, with a deviation of 2.5. | The same 40 harms are judged, and each seed must still have one that matters. That guard alone has more chances. |

## A map that lacked its applicant

TestApplyingAtEveryMemberReplacesAFolderAtMostOnce failed once under the race detector: one member admitted a node with a map that did not list it. By reading, that happens if the read after the admission's commit is refused.
The node would have logged a misleading error, and applied again. It is now told to wait. The test is unchanged.
