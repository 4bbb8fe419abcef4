# edge-4. The packages said `unknown` of writes that the proxy had never sent

**Found by** a model that read the fixes to the clients and the proxy.

**How it showed.** 1,000 buyers in one Node process ran `best.lua`, with no fault. 865 got `unknown`. d0d74786 did the same.

**Cause.** The package shares a connection for each slot. [The proxy cancelled](history-10-unknown-without-a-fault.md) only the batch at the front of that line. The writes behind it got `NOTREADY`, which is no verdict, and the package took that for doubt.

**Fix.** There were two mistakes.

- While its group serves, a line now cancels the writes with IDs that it would refuse for lack of time. It uses [the same single round](../208-a-deadline-in-every-queue.md) as after an election, so this needs level 10.
  It includes those whose time ends within a further grace. Otherwise, by argument, a steady overload would leave it no round for anything but cancellations.
- If a package has made the ID itself, and every attempt got `NOTREADY`, the write is not applied. That covers a group without a leader, and a proxy that is starting.

Now none of the 1,000 is `unknown`, with stored IDs (two runs) or without (one).

**Not built:** a last `CANCEL` in each package. It would be written three times, and would have to know about reused IDs and `SINCE`, as the proxy already does.

**Cost.** A stored ID is void after the proxy's timeout, where the package used to try it for its own. So 68 of those 1,000 committed, and not 137.

**Left.** A stored ID is still `unknown` if its group has no leader for the whole timeout. Only a leader can know that nobody else has sent it.

**Tests.** TestWritesWhoseTimeRunsOutInALineThatIsServedGetVerdicts and TestThePackagesSayNotAppliedIfNoAttemptWasExecuted.
