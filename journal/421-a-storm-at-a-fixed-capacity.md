# 421. A storm at a fixed capacity

**Problem.** TestAHotGroupRecoversFromAFailoverWhileItsClientsResend failed in CI. It offered 80% of a capacity that it had measured for two seconds, and skipped itself if the machine was busy. The rate that it chose ranged from 62,000 to 228,000.

**Both were wrong.** The test judged a share of a capacity that had since changed. And the system leaves a storm more slowly on a slower machine, which is [storm-2](bugs/storm-2-slow-machines-stay-in-a-storm.md).

**Decision.** The test is now a story of the simulator, with the real core and package `front`. All nodes share one processor, which charges for each command that is read, and six times as much again if it is served.
That ratio is from [the first entry on the storm](bugs/Storm-resends-swamp-a-hot-group.md). The capacity is 140,000 calls a second, from the same measurement, and in the middle of the old test's range.

It keeps five replicas, four gateways, the mix of calls, 80%, 120 ms, five resends, the failover of a second, and 50% after ten seconds. To be slow before the fault is now a failure, and so is a failover that begins no storm.
Without shedding, no call is prompt again. It no longer covers sockets, package `api`, or what the peers' messages cost. The audit's plan `storm` runs those on real processes.

The percentage of prompt calls, in each second after the failover:

| | Calls a second | |
|---|--:|---|
| Real nodes, two cores | 228,000 | 0 0 0 0 15 24 72 100 100 100 |
| Simulated | 228,000 | 0 0 2 7 22 33 59 100 100 99 |
| Real nodes, one core | 131,000 | 0 0 8 17 15 30 91 99 98 100 |
| Simulated | 112,000 | 0 0 4 25 40 83 100 100 99 100 |
| Real nodes, part of a core | 60,000 | 0 0 0 3 9 15 31 37 26 36 |
| Simulated | 57,000 | 0 0 0 0 0 2 6 13 23 41 |

**Wrong guesses.** The first model never recovered. It lacked two things that a real node tells its gate: the time of a write, and how long input has waited to be read. The costs were not changed.
A model that read all input at once, and charged for it later, did not recover either; a real reader takes 256 KiB in a round.

A rest for each request in real nodes would have needed a switch in the product, and would still have met the host's stalls.
