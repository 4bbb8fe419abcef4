# 525. What a forwarded write costs

## Counted

470 clients through homes, 813,000 operations a second, of which 135,000 were writes; five nodes on a quiet 32-core machine. [A trial build](patches/524-trial-build.patch) counted what the nodes sent.

| For one write | Messages | Bytes | The least, and why |
|---|--:|--:|---|
| Forward | 0.24 | 440 | 380: four writes in five cross once, with 476 bytes of values |
| Appends | 0.46 | 630 | 505, if the home were not sent what it has forwarded |
| Acknowledgements | 0.46 | 23 | |
| Receipt; answer | 0.20; 0.19 | 5; 17 | 0, if the home took its outcome from the log |

An entry has only the effects, so a hold that loses crosses the network once. **We had guessed that the home's second copy and the answers were worth removing.** They are a twentieth of what a node sends, beside the replies to five reads (computed).
Without the answer, the home would wait for the next append to learn of the commit, which is later. Without the copy, an entry would differ for each follower, and a home that has dropped the write would need another way to get it. Neither was built.

The write waits for its home's intake, for the forwarding moment, and for its leader's: 1.5, 1.5 and 3 ms on average. Then come four crossings and a sync.

## The waste was entries

The nodes took 160,000 commands a second each, just below the 175,000 at which [writes gather](319-one-entry-for-all-homes.md). So do the sale's 15 servers. Forwards that came in different rounds each made an entry.

The trial build changed the pace every second within one run. A figure is the median of four or five seconds, and entries are counted at every replica.

| | Closed loop, 64 groups: thousands a second | µs an operation | Thousand entries a second | 800,000 a second, 21 groups: µs | Entries | Write median; p99, ms |
|---|--:|--:|--:|--:|--:|---|
| As it was | 813 | 17.1 | 73 | 15.1 | 38 | 24.4; 39 |
| **Writes gather for 6 ms** | 876 | 15.7 | 51 | 14.4 | 17 | 25.6; 39 |
| …with rounds of 1 ms | 867 | 15.8 | 51 | 14.2 | 17 | 24.3; 38 |
| …with a further loop after 0.4 ms | 886 | 16.0 | 51 | 15.2 | 17 | 22.9; 36 |
| For 3 ms | 867 | 16.5 | 85 | 15.0 | 31 | 24.1; 37 |
| For 4 ms, with an intake of 2 | 832 | 17.1 | 69 | 15.2 | 26 | 22.4; 35 |

A node now takes that pace from 90,000 commands a second, if peers also forward it 5,000 writes a second. It costs such a write about 1 ms.

For clients that write to leaders nothing changes. At 240,000 a second the same pace would save 18% of the cores, but the median write would take 8.5 ms and not 6.7.

## Refusals without a fault

Single runs report about 120 writes as not applied. In both runs whose logs we read, the placement controller had handed over leaders at that time. The writes that were fenced to the old term were sent again, and none failed.
