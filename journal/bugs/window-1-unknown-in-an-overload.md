# window-1. The Go client said `Unknown` in an overload, with no node cut off

**Found by** [470 clients on fifteen servers](../257-homes-on-fifteen-servers.md): 81 and 180 writes in two runs.

**The cause.** Windows [collapsed](../301-a-floor-under-the-window.md), so confirms were sent near the end of their 10 s. The client cancelled them 400 ms before that end, and gave up at the end, though the answer was on its way.
A short `Timeout` does the same without a collapse. With 400 ms, seven nodes on three cores and 150 clients had such writes in a surge.

**The fix.** A write that is in doubt outlasts its `Timeout` while its group has a leader that the client can reach, and ends at its first verdict. That surge then had none.
The wait ends after 25 election timeouts, so that a node which answers only pings cannot hold a call for ever. A context's deadline, and the proxy's timeout, are not extended.

A margin that grows with the round was not built. It would cancel more writes that could commit, and a starved client misses any margin.

**Tests.** TestAWriteInDoubtOutlastsItsDeadlineWhileANodeMayAnswer, TestTheWaitAfterADeadlineHasAnEnd, and those of `settle/share_test.go`.
