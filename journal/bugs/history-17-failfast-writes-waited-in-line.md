# history-17: `FAILFAST` writes waited in line at the proxy

**Found by** a model that checked recorded histories against the promises.

**How it showed.** The leader failed with 20,000 `FAILFAST` holds pipelined at two proxies. Nearly all verdicts were late, the last after 10 to 18 s.

**The cause.** The proxy has one batch of a connection's commands out for each slot, and a `FAILFAST` write could join no batch. So each took a round of its own, and nothing limited its wait.

**The fix.** Neighbouring `FAILFAST` writes with the same `TERM` travel as one sequence, which makes one attempt under that fence. If that attempt is dead, so is each write's.
One that has not left after 1.25 election timeouts is `not-applied`. And once a batch has been [cancelled for lack of time](history-10-unknown-without-a-fault.md), the writes that waited behind it are refused too.

Refusing alone, as the finder proposed, would have been in time, but would have refused nearly all of a pipeline that the group has room for. That was argued, and not built.

**Result.** Of 40,000 holds in two failovers, 34,679 committed, 2,177 were `term-closed` and 3,144 `overloaded`. The longest wait was 371 ms. In a second run it was 223 ms, and none was `overloaded`.

**The cost.** The tail of a `FAILFAST` pipeline that takes over 250 ms is refused, as at a node. Writes with `SINCE` still go one at a time, since the log has no `SINCE` for a part.

**Test.** TestAProxySendsAPipelineOfFailFastWritesTogether.
