# 300. A review of connections, and of changed tests

A model that wrote none of it read the changes since ec79676d. It ran no cluster under faults.

## Connections

It found one wrong order in [the rule of open IDs](275-the-order-of-a-resent-pipeline.md), showed it in a test, and mended it: [resend-4](bugs/resend-4-an-id-lost-its-place.md).
After the fix, the tests of `front`, `api` and `proxy` passed, as did 40 seeds, and 300 of the script of connections. A run of 300 whole seeds was stopped after 100 s, with no result.

By reading alone, it found no fault in these:

| Case | Why it holds |
|---|---|
| `REQ` behind an open ID | It shares no round with a leased write, and is refused until the cancellations are decided. |
| A blocking command | It waits for all earlier calls, and passes the same guard when it acts. |
| Over 4,096 open IDs | The group is marked, so its later writes have no lease or are refused. |
| A confirm that passes | No call passes a deferred one of its slot, even if it needs no credit. A command of several slots is a barrier. |
| `EXECABORT` and `NOTAPPLIED` with `ONCE` | Where an ID can be cancelled, the log answers, and a committed copy wins. |

The simulator caught neither resend-2 nor resend-4, so only unit tests and one test on real processes guard this rule.

## Changed tests

| Test or judge | Finding |
|---|---|
| TestAHiddenHangUpEndsALeaseWithinItsBound | **It has lost a case.** Its assertion is the same, and its hang-up is now really hidden. The old demand was wrong for a client that closes while its input flows, since no node can know of that until the input ends. But that case now has no bound, only a test that the lease ends at some time. |
| The simulator's pipelines | **About 7% fewer commands are judged for order** in a first copy. Releases have taken their place, and never match, so they show no order. The writes of resent copies are now judged too. |
| TestOnlyTimeLostToFaultsUsesUpATimeout | Each case is kept, but for the two that demanded the timer which is gone. A command from after a gap is still charged nothing. It gains cases. |
| `caught_test.go`, and the window's test | Only the calls have changed. |
| `sentWrites`, without cancellations | As strict. A cancellation is never decided, nor a sequence, so it could only be counted as a false second candidate. |
| The fleet in `settle` | No limit, load or seed has changed. Sheds and packets are off in the older tests. `SenderRefuses` is what a node sets. TestAFailoverCommitsTheBacklogOfNewClients is stricter. |
| TestShortOutagesInTurnUseUpAPipelinesTimeout | Stricter: the race detector gets the whole load. |
| TestNoScriptCanGiveAnErrorThatSpeaksForTheServer | It exempts the newly listed `BADCART` and `TORN`, which the released cart's script gives. |
| `load` and `check` | The older workloads are judged as before. Only the new one has seats that are taken by nobody in particular, and only its history judges those. |
| Planted bugs | Three follow their code, and none is gone. |
| `binaryCarts` | Each package still ends a cart whose keys are not text, now by a refund, and the seats are checked twice. The packages' `finish_carts` no longer reads keys. |
| `testRoles` | It only gains cases. |
| `flow`, `engine`, `client`, `proxy`, `faultbench` | No existing test has changed. |
| `compare/overload.sh` | Surges of 470 clients give the nodes three cores, and not four. Their figures cannot be compared with earlier ones. |

## Promises

`guarantees.md` has one new exception, for the new `try_hold`. `fault-model.md` is unchanged.

| Change | Finding |
|---|---|
| The proxy's timeout | **Weaker in time:** a write in doubt may now take four timeouts, where it got `unknown` after one. The answer is better, but a library may give up first. The changelog did not say so, and now does. |
| The known issue of large `COPY`s was removed | [Entry 276](276-what-uses-up-a-timeout.md#a-pipeline-of-large-copies) leaves a part of it. That part is listed again. |
| The README said that a repair names half-sold carts, and finishes refunds | It had dropped the carts that were freed by bare commands. It has them again. |
| The known issue of a resent pipeline was removed | Mended, with resend-4. The two rare cases under "What remains" in entry 275 are not in the manual's list. |
| The known issue of a locked cart at the memory limit was removed | Mended from level 11 on. It remains until an upgrade is finalized. |

A second model read the fixes of resend-3, resend-4 and bridge-1, and found no fault in them. The test of a hang-up behind flowing input has been added. It fails if a client always counts as seen, and passed 20 runs on a busy machine, also under the race detector.
