# G51. If one caller gave up in an outage, the Go client refused later writes as overloaded

**Mended by [credit](../95-credit.md): a caller who leaves no longer narrows anything.** What follows is from before that.

Partly open.

**How it showed.** Three of five nodes were frozen for 2 s, and one caller's context ended after 300 ms. About 165 of the other callers' 400 writes then ended with `ErrOverloaded`. They should have waited for a leader.

**Who found it.** A testing model, on real processes.

**Cause.** A request that is given up after it has been out for 60 ms closes the window, since a node that has stalled sends no marks. That was done also without a leader, when every request is out for long.

**Fix.** It closes the window only while the leader answers, and has not said that there is no leader.

**Cost.** Callers who leave while the leader is silent no longer narrow the window, so its successor may get a larger backlog. That is the backlog of an outage in which nobody leaves. It was not measured.

**A second fix.** A caller can also leave before the client knows of the outage, and the window then stayed closed while the outage lasted.
Now the client remembers whether only such callers closed it. If so, it opens it once a node says that there is no leader, and the leader is silent, has failed or says so too.
A window that a node has marked stays closed, since in a surge it protects the new leader. The cost is the same as above, and also reaches a leader that stalled without a mark and was deposed.

**What stays open.** Until a node says so, an outage looks just like overload, and writes can be refused in that time. The refusals are true, since those writes are never sent.

**Tests.** TestACallerWhoLeavesInAnOutageGetsNoOtherWriteRefused fails without the fix. The first case was run three more times, and all 400 writes committed in each.

**Tested** by a model that did not write the fix: the first case passed. In six kinds of outage, a caller then left at 13 different moments. Writes were refused only in the open case: the leader had lost its followers, and the caller left after 80 or 150 ms. About 380 of 500 were then refused, and none of those was applied.
In a surge of 60,000 writes a second whose callers left after 300 ms, the median run committed 33,000 with the fix and 40,000 without it (12 runs each, of 2.5 s). The runs ranged from 82 to 49,000 and from 22,000 to 60,000, so a cost is possible but not shown. By reading, a leader that is busy enough to seem silent no longer has the window closed by callers who leave. No count was wrong.

**Tests of the second fix.** TestACallerWhoLeavesBeforeAnOutageIsKnownGetsNoOtherWriteRefused has lost its mark and gained a silent leader, and fails without the fix. Two more tests hold the cases in which the window stays closed.
TestACallerWhoLeavesGetsNoOtherWriteRefusedWhileAnOutageIsNotYetKnown is expected to fail.
The case of the leader without followers was run again: 374 and 366 of 500 writes were refused without this fix, and none in two runs with it.
In the surge, with the leader frozen after 2 s of 5, 103,000 to 162,000 writes committed with it and 98,000 to 125,000 without (three runs each).

**Tested** by a model that did not write the fix: the first case passed with the second fix too. In five kinds of outage a caller then left at 13 different moments, and all 35,000 writes committed, once each. Without the second fix, 369 and 363 of 500 were refused where the leader had lost its followers.
The test that lost its mark is as strict as before. Its old form also passes now, and both forms fail without the fix. The new expected failure goes away if the caller stays. The surge was not run again.
