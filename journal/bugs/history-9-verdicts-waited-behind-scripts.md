# history-9: verdicts waited behind scripts

**Found by** a model that checked recorded histories against the promises. A model that reviewed the design found [a worse case](design-1-a-new-leaders-queue-had-no-deadline.md).

**How it showed.** 200 buyers ran the guide's `best.lua`, 50 sent `SET NX`, and the leader died. Four fifths of both had their verdicts late, the last after 1.5 s.

**The cause.** A leader rests after each long script, and proposes in order. Credit counted bytes, so all the scripts were forwarded at once, and an origin could cancel only what it had not forwarded.
Its cancellations then waited in the same queue.

**The fix** has three parts. The first two need level 10, since a forward has two more fields.

1. **A forward says which proposals were caught by the election, and when they are due:** 1.25 election timeouts after the origin heard of it. If the leader has a queue then, it moves them to the front (`fate/hurry.go`).
   Those that the meter cannot bound below the copying of 1 MiB go as cancellations. They are always the first of their stream, so no connection's order changes.
2. **A `CANCEL` that has no order to keep is due at once.** A copy goes in a stream of its own (`origin/overtake.go`). So a client can take back a write wherever that waits.
3. **The leader's allowance shrinks by the ratio of metered work to size,** over what it has lately served. The earned part of a credit needed no change, since it already goes by time.
   Scripts then wait at their own origin, and other origins' writes pass them.

**Pipelines needed more,** as the finder's run with 400 longer scripts showed. With those parts, tagged connections were in time, but a pipeline took 4.6 s at a node and 13.9 s through the proxy.
Its tail had waited in its connection, so it reached the origin only after the election. A write now counts as caught from when the node read it. The proxy sends no script that still waits 1.25 timeouts after an election (`proxy/overdue.go`).
The proxy was then in time in four failovers of four, though most of its answers were `NOTREADY`, which is no verdict.

**A pipeline at a node was still late,** by up to 5.4 s. About a third of it was cancelled. The rest was unread at the election, since the connection had no credit. Two more changes were built and dropped:

| Change | Late, of 400 scripts in each failover |
|---|---|
| Input that follows a full read keeps that read's date, for three timeouts after an election | 597 of 1,600; the last after 3.1 s |
| Also, a leader that has just cancelled one does not wait for a queue before the next | 344 of 1,200, with a few other writes; the last after 4.6 s |

Neither kept the promise, and both cancel writes that no election caught.

Now [a node reads such writes without credit](../208-a-deadline-in-every-queue.md), and its origin cancels them. That alone still ran most of the pipeline in one failover of ten.
A trace showed one way: a read had ended exactly between two commands, so the rest looked new. So once a connection's script is caught, those that follow within two timeouts are too, until it has been answered ([why](caught-2-new-scripts-were-refused-after-a-failover.md)). Plain scripts are included.
The marked test then passed 59 times of 60 with the last two forms of that rule, beside other clusters on the same three cores. The failure was not traced. TestPlainScriptsStayCaughtThoughTheirInputRunsOutForAMoment holds the rule.

**Traces then showed more ways,** with six clusters at once on three cores. Each row's runs have the changes of the rows above it.

| Failures | Cause | Change | Test |
|---|---|---|---|
| 3 of 60 | The scripts that were really caught had been answered, which ended the rule. But they had been cancelled, not served. | A cancelled script marks those behind it. So does one that is open, and was read without credit. | TestScriptsBehindACancelledOneAreCaught, TestScriptsStayCaughtWhileOneThatHadNoCreditIsOpen |
| 3 of 180 | The node got to the rest 452 to 775 ms after the election. | Scripts stay caught for ten timeouts, if it has not caught up with their connection. | TestScriptsStayCaughtAtANodeThatGetsToThemLate |
| 2 of 180 | Inferred: they were read while the API's map named no leader, but the origin had one. | Those are marked too. | TestAScriptThatIsReadWithoutALeaderIsCaughtByWhicheverTermComes |
| 0 of 180 | | | |

**What is open.** By reading, a node still runs scripts that it does not get to within ten timeouts. It also runs those that reach it after their connection has run dry, if two timeouts have passed or all earlier ones have committed. See also [ledger-2](ledger-2-late-behind-scripts-on-a-tagged-connection.md).

**What else was considered.**

| Option | Result |
|---|---|
| The leader cancels all that it took early in its term, and has not proposed after one timeout | The review's sketch. It gave 0.21 s, but cancels writes that no election caught, and so fails TestAScriptThatProvesLongDuringARestRunsOnceAfterIt. It also cancels holds that could commit. |
| The origin sends a second, overtaking cancellation for each caught write without a receipt | Argued only. That doubles the messages of a large backlog just when there is no time. |
| Only the credit (part 3) | Run, by mistake: 1.49 s here, and 1.73 s for design-1. A new leader has served nothing, so its first credit is by size. |
| The leader cancels any script that has waited for a fixed time | Argued only. Without a fault, a pipeline of scripts at a node would lose its tail. |

**Result.** The last verdict came 259 to 267 ms after the election in four failovers, against 1,429 to 1,488 ms on d0d74786, on the same five cores.

**The cost.** Of those 250 writes, 56 to 71 now commit, where about 170 did, late. A caught command that has no compact form, or has over 32 KiB, is cancelled if it is still queued when it is due, even if it would have been quick.

**Tests.** TestCaughtWritesDoNotWaitBehindScripts, TestACancellationWithoutAnOrderOvertakesScripts and TestScriptsUseCreditByTheirWork, one for each part, and TestAPipelineOfScriptsThatAnElectionCatchesIsCutShort. In the simulator's random runs at level 10, cancellations without a connection overtake too.

**Expected to fail:** TestNoScriptOfACaughtPipelineRunsLongAfterTheElection

**A changed test.** TestRunawayScriptsCauseNoElection allows the hand-overs that balance a cluster, and demanded that the scripts which those catch all run, however late. It now accepts their refusal if a leader has changed, sends each again, and demands the same reply of that. It still allows no lost leader.
A model that did not write the change found it as strict on lost leaders, but looser than it need be: one election excuses refusals in every group.
