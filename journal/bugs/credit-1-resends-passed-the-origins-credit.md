# credit-1. Resends passed the origin's credit without a bound

**Found by** a model that [checked the changed tests](../548-a-check-of-the-changed-tests.md), in the simulator. It was in no release.

**How it showed.** A leader died, and one origin had 7 to 20 MB of `REQ` without `FAILFAST` from clients that keep credit, on links of 80 Mbit/s. From 104 of 400 to 14,704 of 15,000 verdicts were late. From other clients, none was.

**Cause.** Such writes no longer waited for the origin's credit. So they were on the link before their cancellation was due.

**Fix.** Only a cost of 4,096 passes at a time, and the rest waits or is cancelled as before. The cost of that to a failover was not measured.

**Test.** TestABacklogFromClientsWithCreditIsDecidedInTime.
