# 183. The check after the last fix

A model that wrote none of the code checked fd60c843. **It found no wrong answer and no lost write.** It changed no code and no test.

## The audit

`audit/short.sh` ran once, with seed 123410, drawn at random beforehand. CI ran on the same machine, and could use the audit's four cores.
Of 22 plans with 2,815,318 calls, 21 passed. `surge-two-cores` was late, as at da4a2dc3, where it had 29,494 late verdicts of up to 1.5 s. It was not run again.

The report prints three cases of a check. A throwaway judge printed all 24,534 from the same record:

| Fault | Late verdicts | Slowest |
|---|--:|--:|
| First kill | 9,223 | 1,313 ms |
| First freeze | 7,993 | 1,478 ms |
| Second kill | 0 | |
| Second freeze | 7,318 | 1,741 ms |

Their median was 794 ms. 19,808 had committed, 3,908 were `term-closed`, and 818 `overloaded`.
The recorder stood still for 84% of their time. Without that time 326 would be late, and the slowest would take 431 ms.
That excuses none: the Go clients run in the recorder, so their own work can stall it, as can CI, and a node may have been late meanwhile too. [P1](bugs/P1-late-verdicts-in-a-surge.md) stays open.

## Changed tests

No test changed from 7aa85f99, where [journal 181](181-a-third-check.md) ends, to fd60c843. These earlier changes were read, and all but the first were run with faults planted by `go test -overlay`.

| Change | As strict? | Evidence |
|---|---|---|
| 449119f7: the recorder leaves out a page that has only a pool's changes | Yes. `feed-keeps-up` loses only pages that were never empty. Every other change, and every page that was empty, is judged as before. | `feed` and `feed-versions` never saw a pool's changes. `feed-keeps-up` judged 131,732 pages in this run. |
| 7ed72edc: `prompt-unknown` | Yes. It judges the same calls by the same limit. A part that is handed back late still fails, and so does the part that keeps it waiting. The wait in line is not timed, nor was it for a part that got its turn. | If a node needs five timeouts to call itself cut off, the same six seeds fail with the old check and the new. |
| 05ed3ad0: TestReplacedSnapshotErodesOnlyOnceItIsDurablyGone | Yes on durability, and it now waits for the whole file. It demands three steps, where it demanded four, since the last is now a truncation too. | It fails without the folder's sync, and if the file is freed at once. It passes with steps half as large again. |
| 12acad6f: the range in TestAGroupWithFewOfTheReadsSpreadsThemIfOnlyItsLeaderHasAQueue | Narrower, but **moved**: the result is now 41, which 20–40 refused and 29–44 allows. The rule changed in that commit, and the new ends follow from its share of 44%. It is no fault test. | It fails, with 62, if the share never falls, or if a leader's queue is compared with no other. |
| 3904b2ea: the helper of TestReadsAreSpreadOnlyWhileAGroupIsHot | Yes. The cases and their expected results are the same. | It also passes with the old input, in which other groups have no queue. It fails with both faults above, and if a load that is everywhere does not end the spreading. |
| 585f4352: the reversed case of TestACaughtWriteIsOnlyAskedAboutIfAResendCouldDoHarm | Yes. The scenario stays, as TestACaughtWriteGoesWithItsQuestionInAnOverloadToo, and still demands exact messages. The old rule was about cost. | The two cases about safety each fail without their guard. TestImpatientBurstsGetNoWrongAnswer fails if, only in an overload, a refused resend speaks for the first attempt. |

Two gaps were left:

- Every test of `internal/settle` passes if `queueElsewhere` ignores the other groups' measured queue. The 5 ms that they are given is less than `queueNoise`. That bears on speed alone.
- The audit does not judge a pool's changes in the feed.

## The promises

[The list](../audit/PROMISES.md) has all five of the customer's promises and the three failures at scale. Every test, check and plan that it names exists.
One guarantee was missing, on groups reduced to one voter or two: it is now D92. D12, D23 and D70 now say what the manual says, and D71 names the gap above.
