# storm-2. On slow machines, a hot group stays in a storm of resends

**Open.** No answer is wrong.

**Found by** CI, as a failure of TestAHotGroupRecoversFromAFailoverWhileItsClientsResend, and traced with [a fixed capacity](../421-a-storm-at-a-fixed-capacity.md).

**How it showed.** Clients offer 80% of a group's capacity, and resend after 120 ms, up to five times. A failover takes a second.
At a capacity of 140,000 calls a second, the simulated group is prompt again after 5 to 9 s. At 70,000 it needs 10 s, and at 35,000 it never is. Five real nodes on part of one core, which served 75,000, had 34% of the calls prompt after 10 s.

**Cause.** Refusals take two thirds of the processor. The least allowances are a fixed number of requests, and what is left of a slow processor needs over 120 ms for them. So even the calls that are served are sent again.

**What failed.** We let the allowances halve six times in a storm, and not three. In the simulator, that ended the storm at 35,000 in two timings of three, and at 70,000 about 3 s sooner.
On real nodes with part of a core, all four runs were slow before their fault, against one of four without it. That may have been the noise of so few runs, but it was not kept.
A fix should size the allowances by the time that they take.

**Expected to fail:** TestAHotGroupOnSlowMachinesRecoversWhileItsClientsResend.
