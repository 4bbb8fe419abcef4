# Storm. A hot group does not recover from a failover while its clients resend

**Open.**

**How it showed.** Five nodes on three cores served one group near its limit. Most clients gave up after 120 ms and resent, up to five times.
After one slow failover the group held 12 more elections, and had not recovered 23 s later.

The audit's plan `storm` does the same on two cores, at 80% of capacity, with a failover of one second.
At 2cad112, and again at 20679f5, which has W1's fix, no call was served within 120 ms ten seconds later (one run each).
At 70% of a lower estimate of capacity, with a failover of half a second, both recovered.

**Cause.** Once answers take over 120 ms, every call is sent up to six times. That is several times the capacity, so answers stay slow.
A node must read and answer each copy, and it cannot tell that the client has given up on the earlier ones.
These clients ignore the push `delayed`, and send no `FAILFAST`, so the node may neither slow them down nor refuse their writes.

**What was tried.** [W3](bug-W3-a-resend-adds-to-the-backlog.md): resends at one node now share an answer. That does not reach resends to the next node, nor reads, which have no ID.
With it, the plan again served no call within 120 ms (one run, in which only 80% were prompt before the fault).
Refusing old reads early, or serving the newest calls first, has not been tried.

**Tests.** TestAHotGroupRecoversFromAFailoverWhileItsClientsResend is the plan as a test, and fails at times. It is skipped if the group is slow before the fault.

**Checked** by someone who did not write the test: it failed for no other reason in nine runs on a busy machine, also on two cores and with a watchdog that killed nodes early. The storm showed in all five ordinary runs.
