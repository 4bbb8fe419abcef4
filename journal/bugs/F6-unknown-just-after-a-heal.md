# F6. A node said `unknown` to new writes for up to 200 ms after its cut had healed

**How it showed.** A partition healed, a gateway sent a write, and it got `UNKNOWN` at once. The node was connected for the write's whole life, and never sent it. On real processes this followed 12 of 12 heals.

**Cause.** Since 5294ec5, a node that had been cut off answered every new write at once. It learns of a heal only from its next dial and probe. The checkers had been eased to match.

**Fix.** A write is told `unknown` only once it has itself waited for two election timeouts, with the node probing meanwhile. The wait is at least 400 ms, since the transport dials every 200 ms whatever the timeout is.
Reads and `FAILFAST` writes are still refused at once, which is always true.

The simulator's audit again wants two timeouts of each request. `verdict check` and the audit no longer excuse a call that was sent after its node's cut had healed.

**Cost.** A node that is cut off takes two timeouts to answer a write without `FAILFAST`, a `FATE` or a `CANCEL`, where it took under 10 ms. It holds them for that long.

**Tests.** TestAWriteThatIsSentAfterACutHasHealedIsNotUnknown. Four tests and `bench faults cut-off` demanded `unknown` at once, which no node can give without this bug. They now demand it within a tick of the two timeouts:
TestANodeThatHasBeenCutOffSaysSoAtOnce, TestACutOffNodeSearchesOnlyForAGroupInUse, TestOnlyASearchThatAskedSomebodyShortensTheWaitForUnknown and TestARequestWakesADormantGroup.

**Checked** by a model that did not write the fix: on real processes in network namespaces, 40 writes followed each of 188 heals, and none got `unknown`. The cuts lasted from 170 ms to over 3 s, with timeouts of 50, 100 and 200 ms.
The margin is thin: some of those writes took about 400 ms to commit. `verdict chaos` with cuts, the audit's `partitions` and `one-way`, and `bench faults cut-off` raised no false alarm.
A node that is cut off did not spin, answered 200,000 pipelined writes in 1.3 s, and stopped within 400 ms. With its peers cut, the Go client's slowest write took 102 ms.
One more cost showed: commands that wait for each other each take their own two timeouts there, so ten pipelined transactions on one key took 4 s to be answered.
The four changed tests together fail if `unknown` comes at once, half a timeout early or a quarter late. No test held the 400 ms; TestWithAShortTimeoutUnknownWaitsUntilTheTransportHasDialled now does.
