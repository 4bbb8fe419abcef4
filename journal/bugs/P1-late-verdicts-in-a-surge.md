# P1. In a surge, verdicts come up to 1.4 s after the election

**Expected to fail:** TestVerdictsArePromptInASurge. It now fails in about one run of twenty. [Journal 153](../153-what-was-caught-goes-first.md) has the causes, and [155](../155-where-the-bars-stand-now.md) the latest figures. [Journal 170](../170-late-writes-are-sent-early.md) traces the late writes, and [187](../187-the-long-round-was-spent-unread.md) their round inside the nodes.

**Also known as** K21, K58 and history-11. A model that checked records of clients' requests offered one group 900,000 writes a second, on five cores. In two runs, 10% and 7% of the verdicts were late, the last after 631 ms.

**Narrowed for hundreds of clients** by [journal 311](../311-verdicts-in-a-surge.md).

**Narrowed again** by [journal 208](../208-a-deadline-in-every-queue.md), which times the nodes' part and the client's apart, and measures ten designs. That finder's script is now late in two quiet runs of eight, by at most 67 ms, where it was in all eight, by up to 535.

**Narrowed by [credit](../95-credit.md), and still open for nodes with well under a core each, and for hundreds of clients.** What follows is from before that.

**Mended for the three surges. Open for nodes that have less than a core each, or are flooded by clients that do not slow down.** It is the brief's main case: a leader fails in mid-sale.

**How it showed.** The audit's plans `surge`, `surge-sale` and `surge-four-cores` offer three times the capacity, and kill or freeze a node.
At 2cad112 the default Go client had late verdicts in five runs of nine, and tagged connections in three. Each node had its own core, or five shared four.

**Cause.** The times were measured. Which line causes each is from reading.

1. A turn takes in twice what is in flight, and reads count. Turns took up to 145,000 requests and 285 ms.
2. The client's `FATE` shares a connection with those reads. One was answered after 1.3 s.
3. A node's running time counts at most two ticks of a long turn. So the refusal after half a timeout is late, and the metrics hide it.
4. An overloaded queue that has served nothing refuses with `no-leader`. The client then tries the next node at once, up to eight times in 0.9 s.
5. Slow new leaders are deposed, and each election restarts the client's clock.

**Fix.**

- A turn takes in a quota of requests that keeps it near 3 ms, and no longer twice what is in flight. A source that sends little passes those that send much, but never its own earlier requests.
- Quick turns raise the quota again, so an idle node takes a burst at once.
- A small quota had failed before ([journal 75](../75-the-promise-in-a-surge.md)), because what waits unread was not marked. Now a tagged connection's replies are marked once its input has waited for 20 ms. So the backlog moves to the client, which can refuse it.
  Refusals and answers to `FATE` are not marked for that: they come in crowds at a failover, and would close the window of a client that overloads nothing.
- After a busy turn the loop lets the sockets be read. A Go program whose processors are all busy looks at them only every 10 to 20 ms.
- A shard applies about 4,096 writes in one `Flush`, and its groups take turns. Forwarded writes count towards the bound on a turn's messages, which admits about 32,000.
- A gap between readings of the clock counts as running time as far as the process worked in it, up to one election timeout.

**Measured.** The three plans passed with five seeds each (`results/audit.md` at 69a0d942), chosen beforehand. The slowest verdict took 193 ms on a tagged connection, 313 ms on an ordinary one, and 395 ms in the Go client.

**What is left.**

- The Go client has little margin: three of those runs had 352 to 395 ms. That was not traced. By its rules it may resend a write up to a timeout after it hears of the election, and a further change of leader still restarts that clock.
- At f9dbbfc, `surge-sale` had 74 late verdicts in the Go client, up to 573 ms. They waited behind a backlog of 900 ms for one surviving node, which had built up before the kill. [G70](G70-a-question-behind-a-backlog.md) addresses the 71 that were about the closed term.
  The slowest three were sent to that node as their new leader, and would still be late: a window bounds one group's requests, and nothing bounds a connection's. Why the backlog grew so long was not traced.
  By reading, the fixes of G51 and G60 had no part in it. They act only when a request is given up while it is out, or the map changes, and the surge's callers never leave, nor did the map change.
- At 9a0cce8, on a busy machine, 42 verdicts in `surge-four-cores` took up to 627 ms after a mere handover. A model that wrote none of the fixes found that. Their resends probably waited in such a backlog.
- In the plan `storm`, four nodes share two cores, and are flooded. Other clients' verdicts then took up to 468 ms on tagged connections, and 866 ms on ordinary ones. See [what was tried](Storm-resends-swamp-a-hot-group.md).

**Cost.** A backlog waits in the client, which refuses it: 38 to 67% of the writes in those plans.
Five nodes on eight cores, in a closed loop of 20,000 calls, served 539, 703 and 601 thousand a second before a751d0d, and 598, 572 and 707 at aa68c4d, which has other fixes too.
That is within the noise. But the tail was longer: a write's p99 was 48, 45 and 56 ms before, and 55, 69 and 99 after; the slowest took 84 ms before, and 406 after. That was not traced.

**With five nodes on four cores, a sale's capacity has halved:** from 143 and 124 thousand writes a second at 6a5d130 to 69 and 61 at ea2b43a, in alternate runs (`results/audit/ea2b43a-capacity.txt` at 69a0d942). The likely cause is the short turns.
The plans offer three times the capacity that they measure, so they passed with a smaller surge than the one that showed the bug.

**At the earlier size they pass too.** A model that did not write the fix ran them at 070b4af with the capacity fixed (`results/audit.md` at 69a0d942): at 120,000 for `surge-four-cores` and 190,000 for `surge-sale`, with three seeds each.
All six runs passed. The slowest verdict took 119 ms on a tagged connection, 244 ms on an ordinary one, and 398 ms in the Go client, which is 2 ms within the limit. That was not traced. In the other five runs the Go client took 208 ms at most.
On four cores 70 to 71% of the writes were refused, against 44 to 46% at 6a5d130. `storm` was late again: up to 442 ms on tagged connections, and 850 ms on ordinary ones.

**Tests.** TestATurnTakesInNoMoreBecauseMuchIsInFlight, TestTheQuotaFollowsTheTimeThatTurnsTake, TestATurnThatSkipsWaitingRequestsDoesNotRaiseTheQuota, TestAQuestionPassesTheBacklogOfOtherSourcesOnly, TestEachIntakeLetsSmallSubmissionsPassAgain, TestATaggedClientIsToldWhileItsInputWaits, TestARefusalIsNotMarkedBecauseTheInputWaits, TestYieldLetsTheReaderOfAReadyFileRun, TestALongTurnCountsAsRunningTime, TestABurstOfWritesIsAppliedInSeveralTurns, TestManySmallForwardsFillALane.
TestVerdictsArePromptInASurge has five processes share two cores, and failed at times: in one run of four, 16,825 writes were late, and the last came after 1.5 s.
With the fix it passed eight runs of eight. It keeps its mark: its nodes have under half a core each, and it has not been run on a busy machine since.

**Checked** by a model that did not write the tests: neither failed for another reason. The surge ran nine times on a busy machine, also on two cores and with a watchdog that killed nodes early. The long turn ran 20 times under the race detector.

**Tested** by a model that did not write the fix: only for wrong answers, hangs and order, and not for time. There were none in the overloads that tested [Storm](Storm-resends-swamp-a-hot-group.md), nor in 593,000 recorded calls through 15 faults and 98 elections, which were replayed by position. The changes themselves were not read.

**Tested** by a model that did not write the fix: only the changes to existing tests were checked. TestRequestsBeyondTheQuotaWaitTheirTurn, TestSmallSubmissionsHaveAQuotaToo and TestTheQuotaFollowsTheTimeThatTurnsTake are as strict as before, and the last two fail when their rule is broken. TestALongTurnCountsAsRunningTime keeps its limit and fails without the fix, but its turn must now use the processor for that long, so it no longer covers a process that is starved.
