# 355. Where the time goes in the sale

The main job is 2.4 million operations a second on 50 million keys, from 470 Go clients. It ran on 15 servers of 8 cores in three zones, with TLS, and 47 generators of 4 cores.
That is the largest size that has been tried with these clients. The brief's 320 servers wait until 15 pass. One machine has no links, and cannot supply the clients beside the nodes.
Links are tunnels that use the machines' own cores, and hosts are shared. [The reports](../results/machines/crowd.txt) come from `verdict accept`, which now measures most of this.

## The table

*Before* is b01ab46a, for 30 s. *After* is the whole plan `sale`, for 440 s with the archive and five faults, at 1752b395 with the archiver of [367](367-the-archive-after-a-bulk-load.md). They had different hosts, both poor.

| | The limit, and how it was counted | Before | After |
|---|---|---|---|
| Served, millions a second | 4.5: the busiest server sent 140 MB a second at 2.4, and the median link carries 265 | 1.67 | 2.35 of the 2.4 offered |
| Refused | none | 30% | 2.1% |
| The typical request, ms | 11 before and 13 after: a bare probe through a majority, with its sync | 227 | 50 |
| The slowest 1% | the probes' own: 285 and 1,204 ms | refused | refused; 171 ms for writes, in the median second of those with few refusals |
| …a write; a read inside the node, mean ms | | 105; 99 | 87; 40 |
| …a sync, mean ms | | 1.3 | 1.5 |
| Founding: half; 90%; all generators, s | about 1: two elections | 1.7; 1.7; 1.7 | 2.6; 2.7; 2.7 |
| …and stocking | 25: each server takes in 6.7 GB at 265 MB a second | not timed | 64.5; 65.2; 65.3 |
| Draining, and reading all back | 8: a fixed 3 s, and 1.3 GB from each server | not timed | 13.0; 13.7; 14.7 |
| The median server's 8 cores: the node | | 2.8 | 2.3 |
| …sending: interrupts and the tunnel | | 1.4 | 1.3 |
| …withheld by its host; the worst server | | 1.1; 4.5 | 0.8; 1.5 |
| …idle | | 2.2 | 3.3 |
| …its disk is busy | | 31% | 21% |
| …packets a second: in; out | | 39,000; 37,000 | 17,000; 17,000 |

**The machines mostly waited, and for their tunnels.** No stage has a long tail, since all generators wait for the same groups. The last to stock and to read back were two whose hosts took 39 and 59% of their time.

Of the typical 50 ms, we reckon 13 for the network and the disk, about 20 for the two gaps between packets, and the rest for the hop from a home to the leader and the nodes' rounds. That split is computed, not traced.
So the typical request is at four times its limit, and the rate that we have seen at most, 3.7 million, is within twice its own.

**Why the last requests were last:** a starved machine, far more often than a fault. In one short run a single generator, which lost 62% of its time, made most of the p99. Refusals came in spells, in 135 of the 440 seconds.
In the run before, those that I looked into were in the set of five that has the hottest group, while two of the five were starved. I did not trace the last run's.

## The questions, in order

Each was written here before its run.

1. **What do the servers wait for?** Clients' packets: [356](356-a-gap-between-packets.md).
2. **Does a gap that the node sets do as well as a fixed one?** Only once hot groups stayed at their homes: [357](357-homes-for-hot-groups-and-weak-hosts.md).
3. **What limits 50 million keys?** That run refused 38%, on hosts that took a quarter of the median server's time. Starved nodes were being given leaders: [358](358-leaders-by-what-a-host-leaves.md).
4. **Do leaders now leave weak hosts?** The builds ran in turn, for 28 s on 5 million keys, with a crash:

   | | b01ab46a | With the gap and the homes | …and 358, and other work of that hour |
   |---|---|---|---|
   | Millions refused, of 67 | 20.6 | 1.1; 1.5 | 2.5; **0** |
   | Median, ms | 191 | 43; 43 | 47; 42 |

   The gain of 358 by itself is not shown. One generator fell up to 14 s behind in the run with 2.5, and its calls are a fifth of that.
5. **Does the whole sale pass?** No: 1.7% was refused. Nothing was for 330 s, through the backup, the crash and the slow machine. Most refusals followed the drain, in an overload that fed itself.
6. **Which rule ends that?** See [357](357-homes-for-hot-groups-and-weak-hosts.md#an-overload-that-fed-itself). Of 4.2 million a second, 3.7 were then served.
7. **Does the whole sale pass now?** No, as the table says. The drain refused nothing. The silent zone refused 3.6 million, and the crash 31,104. Sixty-one of 717 sampled verdicts were late, against one of 632 in the run before. Two of the three that the check prints are from stocking.
   On those hosts, just afterwards, 3.3 million a second were offered and only 2.45 served.

No answer was wrong in any of these runs. The clusters cost 370 core-hours.

## What went wrong on the way

- **One run showed 6.9 million wrong answers, and had none.** The disks were too small, so writes got `OOM`. The Go client said so, but the generator took each for a hold that had lost. It now counts them as refused. That run is void, since a refused hold is light work.
- **The archiver lost its place during the bulk load,** and then finished a base that was already useless. Its first cut came two minutes into the sale. With 367 it was ready in time, and its last cut was 1.4 s old at the median, 2.0 at the 90th percentile and 6.6 at worst. The bar is 2.
- I began one whole sale too soon after copying its build, so it has no floor.

## What stands in the way

- **A silent zone takes two of five nodes from most sets,** and their clients fall on the other three. Those then need 1.7 times their usual packets and bytes, which these hosts did not have.
- **The hottest group's set carries far more than its third,** and replicas are never moved for load unless an operator asks.
- **In an overload some node still receives up to 76,000 packets a second.** Resends and questions go to leaders and not to homes, which is the next thing to try.
- The p99 cannot come near 25 ms where bare probes take 80 to 1,200.

## Failovers on one machine

`verdict bench faults kill=500ms freeze=500ms --count 2` ran for b01ab46a and a build of this work in turn, three times, on 32 cores. The host withheld 1 to 6 cores.

| The slowest write, ms | Kill: b01ab46a | Now | Freeze: b01ab46a | Now |
|---|---|---|---|---|
| 100,000 a second | 136; 39; 18 | 16; 18; 16 | 82; 94; 51 | 69; 46; 52 |
| 700,000 a second | 157; 72; 53 | **3,493**; 63; 67 | 88; 136; 64 | **591**; 81; 68 |
| 200,000 from 470 clients | 247; 235; 379 | 152; 81; 86 | 296; 238; 171 | 228; 98; 150 |

The bold run was already a second behind before its faults, while the host withheld the most. That it was only the host is not proved.
