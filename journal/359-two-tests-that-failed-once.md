# 359. Two tests that failed once

Each failed in one run of CI, on a machine whose host withheld up to 40% of its time. Both were later repeated, and came from stalls of the machine. Neither suspect below was needed for that. [385](385-tests-that-took-a-steady-machine-for-granted.md) has what changed in their tests.

| Test | What it showed | Afterwards | A change that could be the cause |
|---|---|---|---|
| TestRunawayScriptsCauseNoElection, one group | The leader was silent for about 35 ms, and was replaced. | 20 runs of that case passed. | [Long scripts rest less](327-scripts-rest-for-their-real-time.md) |
| TestAHealthyClusterRefusesNothingOfASlowPipeline, both cases of `ONCE` | One script of each was refused as `late`. | 36 runs passed, 28 of them with all six cases on two cores. | A shut window now counts as hiding a hang-up |

A stall of a core would explain either. It would not explain why the plain pipeline beside the second was spared, unless that ran on another core.

## The slow pipeline, repeated

All its processes were stopped each 1.4 s, in one run for each length:

| Stop | At a node | At a proxy |
|--:|---|---|
| 200 ms | served | `cancelled` or `overloaded` near the end, in all three forms |
| 270 ms | served | `late` or `cancelled` |
| 330 and 450 ms | `late`, except with `REQ` | `late` or `cancelled` |

A stop of under 400 ms can end a lease, because the beats on either side of it count too. Near that limit it is chance which pipeline is refused: in two more runs, a plain one was, and both with `ONCE` beside it were served.
`ONCE` at a proxy was also late once after a stop of only 100 ms. We take that for a void at the node, after which the proxy cannot choose another ID.

The rule for a shut window cannot refuse these pipelines (argued). It only makes the reader read ahead, and their 600 kB fit in that. [380](380-chance-failures-of-the-servers-tests.md) has the failures that the rule did explain.

## The cores of the race detector's job

One of the runs of CI found that the race detector's job for `internal/server` had too few cores: eight tests at once wanted seven, and had four. It now has eight, for six tests. Two of those tests took 13% more processor time than at b01ab46a.

## A third, whose premise could fail

TestReadersGetPastADeadReplicaThatAloneHasTheirChanges restarts two replicas, so that only the third has a change in its feed, and expects a refusal while that one is paused. Once it got no error instead.
The first replica had been stopped 130 ms after the group's first election, so our guess is that it applied the write only after its restart. The test now waits until each has applied it. Its faults and assertions are the same. Unchanged, it had passed 26 further runs.

A model that wrote none of them read that change, the test of the alerts, the cores of that job, the simulator's stopwatch check, seven reworded planted bugs, and the six tests of [378](378-a-review-of-lists-and-messages.md).
It found one assertion lost, on the reply of `PUBLISH` in a failover, and that is restored.
