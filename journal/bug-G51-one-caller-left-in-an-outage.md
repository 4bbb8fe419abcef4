# G51. If one caller gave up in an outage, the Go client refused later writes as overloaded

Partly open.

**How it showed.** Three of five nodes were frozen for 2 s, and one caller's context ended after 300 ms. About 165 of the other callers' 400 writes then ended with `ErrOverloaded`. They should have waited for a leader.

**Who found it.** A tester, on real processes.

**Cause.** A request that is given up after it has been out for 60 ms closes the window, since a node that has stalled sends no marks. That was done also without a leader, when every request is out for long.

**Fix.** It closes the window only while the leader answers, and has not said that there is no leader.

**Cost.** Callers who leave while the leader is silent no longer narrow the window, so its successor may get a larger backlog. That is the backlog of an outage in which nobody leaves. It was not measured.

**What stays open.** A caller can leave before the client knows of the outage, which until then looks just like overload. The window then stays closed while the outage lasts.
The refusals are true, since those writes are never sent. To open the window when the leader is lost would also do so in a surge, where it protects the new leader. That was not tried.

**Tests.** TestACallerWhoLeavesInAnOutageGetsNoOtherWriteRefused fails without the fix. TestACallerWhoLeavesBeforeAnOutageIsKnownGetsNoOtherWriteRefused is expected to fail.
The first case was run three more times, and all 400 writes committed in each.

**Tested** by someone who did not write the fix: the first case passed. In six kinds of outage, a caller then left at 13 different moments. Writes were refused only in the open case: the leader had lost its followers, and the caller left after 80 or 150 ms. About 380 of 500 were then refused, and none of those was applied.
In a surge of 60,000 writes a second whose callers left after 300 ms, the median run committed 33,000 with the fix and 40,000 without it (12 runs each, of 2.5 s). The runs ranged from 82 to 49,000 and from 22,000 to 60,000, so a cost is possible but not shown. By reading, a leader that is busy enough to seem silent no longer has the window closed by callers who leave. No count was wrong.
