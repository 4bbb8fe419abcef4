# 100. A node that is denied processor time

## The problem

A node that gets half of its processor time answers pings on time, never pauses for long, and loses no packets. So it passed every test of [71](71-busy-is-not-sick.md), and kept its leaderships.
`bench faults half-cpu` shows it: a busy loop on each of one node's cores. At half of capacity, the whole sale's p99 went from 24 ms to 1,466.

All figures are from a quiet 32-core machine: five nodes with two cores each, and 432,000 operations a second, half of a closed loop's 865,000.

## One measure for every kind of slowness?

We hoped to replace the four tests of `standsOut` (distant, stuck, stalling, lossy) with one. The candidate was the mean round trip of a ping in the data lane, which waits for the link, behind the data, and for the node's turn.
The other was what the kernel knows: the time for which the node was denied a core, for each second that it ran. We logged both in the same runs.

| The node that should be | Mean round trip, ms: it, and the others | Denied: it, and the others |
|---|---|---|
| shed: half of its cores, while it leads | 35.5, and 2.3 to 2.4 | 1.38, and 0.04 to 0.06 |
| kept from leading: the same, once shed | **3.9, and 2.7 to 3.5**; 4.7, and 2.6 to 3.9 | 1.60 and 1.78, and 0.03 to 0.05 |
| shed: 5% loss | 224, and 24 to 38 | 0.11, and 0.02 to 0.06 |
| shed: a narrow link | 178, and 21 to 39 | 0.21, and 0.03 to 0.06 |
| kept: syncs of 50 ms | 4.4, and 2.6 to 3.3 | 0.03, and 0.03 to 0.05 |
| kept: it leads the one hot group | **5.0, and 1.1 to 1.2** | 0.02, and 0.09 to 0.13 |
| kept: all are offered three times their capacity | 5.6 to 10.1 | 0.02 to 0.03 |

The round trip fails in the two bold cells. A healthy node with a hot group is over four times as slow as its peers, and a starved node without load looks healthy. So any limit either deposes the first,
or gives the second its groups back every few seconds. The time that a replica needs for the same entry as its peers has the same fault, since a hot leader is a slow follower too (argued).
Any measure of *delay* rises with load. What load does not raise is a resource that is withheld, and each resource has its own witness: TCP for loss, the lane's rate for a narrow link, the kernel for cores.

**So we found no one measure, and no detector was removed.** The kernel's figure is a second input to the test for a stalling node, with the same limit and window. Neighbours still see what the kernel does not: a stopped process.

## The measure

Every 100 ms, and only after 20 ms of work, a node reads its threads' waits (`schedstat`) and its cores' idle and steal time, beside its loop. Its pings carry the ratio over the last second.
It is slow if that exceeds twice its peers' by 0.25. So nodes that are all starved alike depose nobody.

**Our first version was wrong.** It took all waits, up to what the process had left unused of `GOMAXPROCS` cores. With two threads on one core, healthy nodes showed 0.50 and the starved one 0.58, and nothing happened:
threads also wait for each other. Waits now count only as far as something else has used the node's cores. The same run then gave 0.04 against 1.2.

## Results

The worst p99 of any second after the first, of writes, in ms:

| | Usual | Before | Now | Shed after |
|---|--:|--:|--:|--:|
| Half of its cores, two faults | 24; 22 | 1,466; 124 | **43; 39** | 0.6 s; 0.2 s |
| 5% loss | 19 | 32 | not changed | 0.3 s |
| A narrow link | 16 | 31 | not changed | 0.2 s |
| Syncs of 50 ms | 21 | 35 | not changed | never |

In the second fault before the change, an older test found the node after 0.4 s, and 33 elections followed while the fault lasted. The slowest operation now takes 301 ms, in the time before the node is shed; it was 1,574.
That misses the benchmark's limit of 250 ms for a slow node. Twice the usual p99 is met, with little to spare, since four nodes then do the work of five. A slow disk needs no shedding: a leader does not wait for its own disk.

No election came in 60 s without a fault, in 4 s with one hot group, or in 4 s at three times capacity. Another such surge, which began only 4 s after the load did, had two;
we take those for the balancer's first handovers, but did not record that. Each row of the table above is one run.
Ten minutes without a fault were run once, on a busy machine: three nodes with a core each, at 150,000 operations a second. They had no election.

## What is left

- Steal time is read, but was not tested: that machine had none.
- A cgroup's quota on idle cores is not counted, since the quota would follow the load. Its pauses are found if they are long.
- Other systems than Linux have no such figure, and behave as before.
