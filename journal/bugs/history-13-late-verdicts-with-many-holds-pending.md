# history-13. Verdicts are late with 20,000 holds pending on full links

**Expected to fail:** TestVerdictsArePromptWithManyHoldsPendingOnTheNarrowestLinks.

**Found by** a model that checked records of clients' requests against the promises. It is also K24.

**How it showed.** The leader was paused with 20,000 holds of 384 bytes pending, on links of 500 Mbit/s. In two runs, 10% and 16% of the verdicts were late, the last after 525 ms. With 200 holds, none was. See [journal 197](../197-the-hottest-group-behind-a-slow-network.md) for the same on separate machines.

**Cause.** The simulator's traces showed two, in the nodes.

1. The backlog made the new leader slow or silent, and it was deposed 200 to 300 ms into its term. All had to be sent again.
2. The leader kept 2 MiB in its log, whatever its speed. That cannot be taken back, and cancellations waited behind it. It cancelled scripts that were due, but never a write for its size.

**Fix.**

1. For its first two election timeouts, a leader that has sent 64 KiB is not replaced on suspicion, unless it goes unheard for half a timeout. Our first rule spared every new leader, and failed four tests of quick failovers.
2. The leader measures how many bytes its log commits in a second (`fate/pace.go`). While caught writes arrive, it holds back what would not commit by one and a half timeouts. When they are due, it cancels those of over 128 bytes that do not fit.

| In the simulator: the first late verdict | 20,000 holds, 80 Mbit/s | 24 values of 1 MiB, 125 Mbit/s |
|---|---|---|
| Unchanged, at the previous release's level | 462 ms | 618 ms |
| The first rule; the second needs level 10 | none | none |
| Unchanged, at level 10 | none | 453 ms |
| Both | none | none |

**Cost.** A leader that freezes just after it has taken a backlog is replaced after 100 ms, where it took 30.

**That alone was not enough.** The finder's script was still late with five nodes and all clients on four cores: 21,693 of 109,350 verdicts, the last after 667 ms, all through the proxy or on tagged connections.
Those writes were unread in their connections, or in line at the proxy. [Journal 208](../208-a-deadline-in-every-queue.md) gives them a deadline too. By itself, in ten rounds on seven busy cores, that took the script from 117,029 late verdicts to 1,958, and the last from 669 ms to 405.

**What is left.** The marked test has 80,000 holds on 50 Mbit/s, where the cancellations alone fill the link for too long.
Over 100,000 writes are late on any network (K34). The guarantees excuse that, but [the argument](../210-the-contradictions.md) was refuted for tagged connections, so it is open too.

**Tests.** TestVerdictsArePromptWithManyHoldsPendingOnFullLinks, TestVerdictsArePromptWithLargeValuesPending, TestANewLeaderIsNotReplacedForTheWorkOfItsElection and TestALeaderLogsOnlyTheCaughtValuesThatItsLinksCarryInTime fail without the fix.
