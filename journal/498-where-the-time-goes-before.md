# 498. Where the time goes, before the work on speed

**The question,** written before the run: where does the time of the plan `sale` go at 626331d8, on 15 servers, beside the limits of those same machines? One machine has no links, and cannot supply the clients beside the nodes.

That is 2.4 million operations a second for 440 s, on 50 million keys, with TLS, three zones, 470 Go clients on 47 generators, the archive and five faults. Servers have 8 cores, and keep their snapshots in memory for lack of disk.
Links are tunnels that use the machines' own cores, and hosts are shared: they took 7% of the median server's time, and 25 to 37% of four. [The report](../results/machines/sale-before.txt) is from `verdict accept`, which now also measures the limit of packets, and the stages.
[499](499-where-the-time-goes-after.md) has the same table afterwards, and that of the 320 servers.

## The table

| | The limit, and how it was counted | Measured |
|---|---|---|
| Served, millions a second | 5.1: the busiest server sent 153 MB a second, and the median link carries 324. Cores would allow 5, and packets set no limit to the rate | 2.31 of the 2.4 offered |
| Refused | none | **3.9%**, in 179 of the seconds |
| The typical request, ms | 5.6: a bare probe through a majority, with its sync; 12 with the sale's bytes and packets | 50 |
| The slowest 1% | the probes' own: 35; 166 | refused |
| Packets that a server takes in, a second | 38,600: all generators sent small ones, as fast as they were answered | 17,900; up to 82,000 in an overload, counting acknowledgements |

| Phase, s | The limit | Half of the generators | 90% | The last |
|---|---|--:|--:|--:|
| Founding | about 1: two elections | 0.8 | 0.9 | 0.9 |
| …and stocking | 21: each server takes in 6.7 GB | 40.1 | 40.2 | 40.4 |
| Draining, and reading all back | 7: a fixed 3 s, and 1.3 GB from each server | 15.5 | 15.7 | 17.4 |

| Of 8 cores | The node | Interrupts and the tunnel | Withheld by the host | Idle | The disk is busy |
|---|--:|--:|--:|--:|--:|
| The median server | 2.3 | 1.4 | 0.5 | 3.2 | 20% |
| The least and the most | 1.8; 2.9 | | 0.1; 2.9 | 2.1; 4.1 | 13%; 29% |

| Stage: typical; slowest 1%, ms | The first minute, with no fault | At a crash | At a slow machine | At a silent zone |
|---|---|---|---|---|
| **A write** | 47; 1,212 | 77; 849 | 93; refused | 864; refused |
| …waits in the client | 0; 221 | 0; 654 | 0; 447 | 0; 1,682 |
| …from sending to its verdict | 47; 406 | 74; 451 | 79; 280 | 250; 3,811 |
| ……of which inside the node | 24; 536 | | | |
| ………of which a sync | 0.7; 8.3 | | | |
| …from then until it commits | 0; 0 | 0; 41 | 0; 0 | 0; 5,240 |
| **A read** | 39; 3,752 | | | |
| …inside the node | 18; 306 | | | |
| The first and the last new leader | | 88 | | 213; 4,069 |
| Millions refused, until 3 s after the fault | 0.3 | 1.8 | 0.5 | 7.9 |

The client's stages are of the recorded sample, which favours the hottest keys: 11,573 writes with no fault, and the 65 to 86 that were open in a fault's first 250 ms. So a fault's slowest 1% is its slowest sample.
The node's stages are of all requests in the first half minute. The backup's minutes refused 4.9 million more, and the drain 15.9.

**The machines mostly waited.** Half of a typical request passes outside the node, in the two gaps between packets. A read takes two round trips inside it.
No phase has a long tail, since all generators wait for the same groups. The last two to finish had lost 41 and 46% of their time to their hosts.

**Why the last requests were last.** It was not for lack of room. In an overload one server of a cell sent 340 to 380 MB a second, which is its link's limit, while another that was well sent about 20.
Clients left a slow home all together, and packets then rose up to fourfold, as they do without homes. Windows shrank just as a backlog had to be cleared.

So the work went to how clients and nodes coordinate: [one home through every fault](515-one-home-whatever-happens.md), [no herds](517-clients-that-move-as-a-herd.md), [windows](505-the-smallest-repair.md), and [a read in one round trip](520-a-read-takes-one-round-trip.md).

## What went wrong on the way

This was the third try, so the work had begun by then, from the table of [417](417-the-last-runs-on-machines.md) and a short run of this build.

- In the first, the snapshots' volume had 16 GB, and a node takes keys for only two fifths of that. Stocking was refused, rightly, and I did not look until the run was over.
- In the second, I deleted the generators' records before I had seen that they were too large to have been copied. Its servers show the same: 2.4 cores, 18,600 packets, and 21 and 17 ms inside a node.

Those two cost 145 core-hours.
