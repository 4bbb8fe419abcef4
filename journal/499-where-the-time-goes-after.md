# 499. Where the time goes, after the work on speed

**The questions,** written before the runs:

1. Does the whole sale of [498](498-where-the-time-goes-before.md) now hold on 15 servers, and what is the most that they carry with nothing refused?
2. What breaks on the brief's 320 servers? They have not run since [182](182-the-sale-on-320-machines.md), and only they have the hubs, the controller and 30,000 connections at full size.

**Neither holds.** Both builds had the change of [542](542-a-new-leader-takes-the-backlog.md), which was then taken out. No answer was wrong in any run. The limits are counted as in 498, and the stages sampled as there. All runs on machines, with 498's, cost 766 core-hours.

## The sale on 15 servers

The build is ec9539dc, and [the report](../results/machines/sale-after.txt) has each server. These are other hosts than 498's, and worse: they took 11% of the median server's time, against 7.

| | The limit | Before | After |
|---|---|---|---|
| Served, millions a second | 4.9: the busiest server sent 142 MB a second, and the median link carries 292 | 2.31 | 2.33 |
| Refused: until the crash at 305 s; in all | none | 5.2 million; 3.9% | **none; 2.7%** |
| The typical request, ms | 6.8 bare; 16 with the sale's bytes and packets | 50 | 41 |
| The slowest 1% of writes in the first minute, ms | the bare probes' own: 1,548 on these hosts, and 35 on those before | 3,228 | 153 |
| Packets that a server takes in, a second; the most in a second | 36,000 | 17,900; 82,000 | 14,800; 25,000 |
| Stocking: half; 90%; all generators, s | 23 | 40.1; 40.2; 40.4 | 57.3; 57.4; 57.6 |
| Draining and reading back | 7 | 15.5; 15.7; 17.4 | 14.3; 14.5; 16.9 |
| The median server's cores: the node; sending; withheld; idle | 8 | 2.3; 1.4; 0.5; 3.2 | 2.3; 1.3; 0.9; 3.2 |
| …its disk is busy | | 20% | 23% |
| Sampled verdicts later than two timeouts | none | 46 of 679 | 1 of 310 |

Stocking has taken 37 to 54 s on different hosts, and was not timed in turn. The two builds' late verdicts had different judges ([548](548-a-check-of-the-changed-tests.md)).

| Stage: typical; slowest 1%, ms | The first minute, with no fault | At the crash | At the slow machine | At the silent zone |
|---|---|---|---|---|
| **A write** | 57; 160 | 63; 699 | 2,474; refused | refused |
| …waits in the client | 0; 0 | 0; 151 | 479; 6,160 | 0; 6,828 |
| …from sending to its verdict | 57; 160 | 63; 548 | 469; 5,833 | 230; 3,323 |
| ……of which inside the node | 32; 102 | | | |
| ………of which a sync | 1.0; 11 | | | |
| …from then until it commits | 0; 0 | 0; 121 | 0; 2,023 | 0; 843 |
| **A read** | 34; 135 | | | |
| …inside the node | 11; 87 | | | |
| The first and the last new leader | | 146; 314 | | 175; 338 |

**The machines still mostly wait.** A typical read is at twice the loaded floor, and a write at three and a half times. About 24 ms of each pass outside the node, mostly in the gap between packets, which keeps a server at two fifths of its limit.

**Why the last were last.** The crash gave the hottest group to the slowest machine of its cell, and no rule moved it again. From 13 s later to the end, that cell served about four fifths of its load, beside 3.5 idle cores on three of its servers and with no link full.
So the later faults met a cell that was already behind, and their columns say little about them. [550](550-a-hot-group-leaves-a-worse-host.md) has the rule that was missing. **It came after this run, and has not run on machines.**

## Short runs in turn

These had 5 million keys and no archive, on one set of hosts: [the reports](../results/machines/short-runs.txt). Each is one run, and only a row's neighbours had the same minutes.

| 2.4 million a second | No fault: refused; write p99, ms | A crash: refused; the slowest write, ms | A silent zone: refused |
|---|---|---|---|
| 626331d8 | 2.2 million | 2.3 million | 3.2 million |
| f15f7c32: one home, direct calls, a bounded round | none; 80 | none; 368 | 73,000 |
| 37516072: and the repair, reads in one round trip, no herds | none; 173 | none; 558 | 447,000 |
| …again | none; 138 | 15,543 | 940,000 |

In the last two, a survivor of the hottest cell lost 55% of its time to its host. Those builds did not yet [wait out a shortage](540-a-shortage-is-waited-out.md).
A later one ran for 70 s on 10 million keys with the archive, a backup, a slow machine and a drain. It refused nothing, and its slowest write took 1.3 s.

| Offered for 10 s, with no fault | Millions served a second; refused in all |
|---|---|
| 4.2 million: 626331d8; f15f7c32 | 3.7; 4.5 million. **4.2; none,** at a p99 of 197 ms |
| 4.8 million: 37516072 | 4.6; 2.1 million |
| On the sale's worse hosts: 626331d8 at 4.2 million | 2.9; 13.5 million |
| …ec9539dc at 4.8, and at 5.4 | 4.2; 6.0 million. 4.6; 8.1 million |

So 4.2 million is the most that was carried with nothing refused, once, against a limit of about 5. Twice the brief was not. A run of ec9539dc at 4.2 is void, since 19 generators had not stocked in time.

## The fleet of 320 servers

The build is 17d57286, and [the report](../results/machines/fleet-after.txt) has each generator. Servers had 3 cores, and those of the four hottest groups 8. Each of 48 generators had 6 cores, two clients and 640 connections.

| | The limit | Measured |
|---|---|---|
| Served, millions a second | **about 2: a generator got 38,400 packets a second answered,** and nearly each operation is a packet | 2.34 |
| Refused | none | **2.7%,** in every second |
| The typical request, ms | 4.2 bare; 246 with the sale's packets | 56 |
| The slowest 1% | 26; 4,325 | refused |
| Founding: half; 90%; all generators, s | about 1 | 2.7; 2.7; 2.7 |
| …and stocking | 2: each server takes in 0.3 GB. The generators' links were not measured | 14.6; 15.1; 16.8 |
| Draining and reading back | 4, likewise | 9.3; 12.2; 17.8 |
| The median server's 3 cores: the node; sending; withheld; idle | | 0.5; 1.0; 0.1; 1.4. Its disk is busy 23% |
| The median generator's 6 | | 1.8; 1.8; 0.2; 2.2 |

| Stage: typical; slowest 1%, ms | No fault | One leader killed | Eight | Eight cut off |
|---|---|---|---|---|
| **A write** | 55; refused | 332; refused | 291; refused | 152; refused |
| …waits in the client | 0; 1,556 | 0; 3,524 | 0; 6,100 | 0; 2,177 |
| …from sending to its verdict | 52; 1,163 | 264; 2,033 | 199; 1,715 | 119; 1,642 |
| ……of which inside the node | **4.2; 13** | | | |
| …from then until it commits | 0; 0.2 | 0; 791 | 0; 790 | 0; 585 |
| **A read;** inside the node | 60; refused. **7.7; 31** | | | |
| The first and the last new leader | | 76 | 23; 105 | 29; 149 |
| Of 21,120 pending holds: committed; the last, ms | | **all;** 5,161 | **all;** 1,977 | |

All 64 groups moved a replica in 29 s, and all 192 changes had their verdict. Readers at the leaders that were cut off saw nothing stale. Of 34,729 sampled writes across an election, **7,049 had a late verdict,** the last after 2 s.

**The time passes in the generators' tunnels, and the servers wait.** A generator must send about 48,000 packets a second, which is more than the floor's probes got through. The one that sent most had a median write of 21 ms.
Thirty-two generators refused nothing, and six made 91% of the refusals. The last was 13 s behind its own timetable, and sent 27,000 packets a second.

That is the rig as much as the store: ten of the brief's 470 gateways share a tunnel here, and one of them would send 5,000 packets a second. **That the fleet would hold behind 470 machines is not shown.**
The floor of 182 had the sale's bytes but not its packets, and so could only guess at this.

## What stands in the way

| Bar | The measurement |
|---|---|
| Nothing refused on 15 | A hot group on a weak leader, above. With a zone silent, each commit needs all three survivors, and hosts took half of one's time. |
| p99 within twice the floor's | The floor's own p99 was 35 to 1,548 ms from run to run. Against the best, the gap is in the way: 20 ms, which [a shorter one](544-replies-in-step-with-requests.md) would pay for in packets. |
| A crash settles in 200 ms and the floor's p99 | The new leader comes after 90 to 150 ms, since noisy hosts lengthen the wait for a silent one ([516](516-how-long-to-wait-for-a-silent-leader.md)). The slowest write with no fault takes 330 to 1,100. |
| Nothing refused on 320 | The generators' packets. The next run needs twice as many generators, or fewer servers for each client. |
| 20,000 pending holds in 200 ms | Those packets; and on limited links, [windows](542-a-new-leader-takes-the-backlog.md). |

**Hard cases for the work on bugs:**

- A hot group on nodes that are slow for another reason than their hosts: the script of 550.
- A node with 6.7 GB took 12 s to start and about 10 more to serve clients, and its cell had four servers meanwhile.
- The drain took 60 and 70 s, where the sale leaves it 55, and leaders are not balanced while replicas move.
- The archive's last cut was up to 8.6 s old, against a bar of 2. After a bulk load it was 34 s old.
- `verdict accept` calls "other groups' p99 at most doubles" met when both figures are 16 s.

`verdict accept sale` and `verdict accept fleet` repeat these runs.
