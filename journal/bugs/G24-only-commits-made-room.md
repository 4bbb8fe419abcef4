# G24. After a stall, the client settled only 160 writes a second with `Cancel` or `Fate`

**How it showed.** Three nodes were paused for 120 ms, and one write was given up meanwhile. Then 5,000 calls of `Cancel` took 30 s on a healthy cluster. Under the default `Timeout`, two thirds of them would have been `Unknown`.

**Who found it.** A developer, while working on the Go client.

**Cause.** The write that was given up narrowed the window to four. Only a commit or a read widened it, and gave its place to the next request. After `cancelled`, `open`, `term-closed`, `EXPIRED` or an error, the place stayed empty until the next tick, and the waiting requests kept the window from opening by itself. A node that had said that its connection was full (W4) was likewise held to four requests a tick until something committed.

**Fix.** Every last word of a node on a request makes room. All but an error also show that its connection is no longer full. A refusal of a fenced attempt still does neither. The same 5,000 calls took 0.18 s.

**Cost.** None known. A node that says that it has no leader is still held to four requests, but an answer lets the next one go at once.

**Tests.** TestAnswersOtherThanCommittedMakeRoomToo, TestARejectedRequestMakesRoom.

**Checked** by a model that did not write the fix: its tests fail without it. After five real nodes were paused, 5,000 calls of `Cancel` took 0.13 s. On a simulated clock, 5,000 answers to `Fate` after a failover widened a narrow window to 655, just as 5,000 commits did. The `term-closed` answers that the client fetches for its own writes widen nothing, so a failover's resends are paced as before.

**Tested** by a model that did not write the fix: after each of six outages of a real group, 5,000 calls of `Cancel` took 0.25 s at most, and all were `NotApplied`.
