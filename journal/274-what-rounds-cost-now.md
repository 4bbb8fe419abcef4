# 274. What rounds cost now

All runs had five nodes and the generator on a quiet 32-core machine, with fsync, and lasted 3 s. No answer was wrong. Two runs of one build differ by up to a tenth, and sittings by more.

## Each change

240,000 operations a second. Each of the first five rows adds a change to the one above, and the rest are each added to the fifth.

| | Server cores | The whole machine's | Write median, ms |
|---|---|---|---|
| Before | 6.5; 6.5 | 6.9; 6.9 | 7.5; 8.1 |
| [A batch and its copy in one call](271-one-sync-for-an-intake.md) | 6.5; 5.8 | 7.1; 6.6 | 7.7; 8.0 |
| Larger copies | 5.4; 5.9 | 6.1; 6.7 | 7.7; 8.1 |
| [A follower's short path](270-a-followers-short-path.md) | 5.4; 5.3 | 6.2; 6.1 | 7.7; 7.5 |
| [One check for a node](272-one-check-for-a-node.md) | 5.4; 5.4 | 6.3; 6.1 | 7.5; 7.6 |
| **Peers' entries share a sync** | 4.9; 5.2 | 5.5; 5.7 | 7.6; 7.3 |
| **Rounds of 0.25 ms,** not 0.5 | 5.4; 4.7 | 6.7; 6.0 | 6.8; 5.8 |
| The same, with clients read every 2 ms | 6.7; 5.7 | 7.7; 6.9 | 6.6; 5.9 |

The one call moves some work to the kernel's own threads, which only the second column counts. With 64 groups, node checks gain less than the noise: in the profile, checks fell from 0.6 µs an operation to 0.1.
Two more changes were seen only in profiles: reading the time since boot once a millisecond (1.7%), and a loop over an entry's writes that does not allocate (1%).

Tried and not kept, one run each: three or seven shards (4.9 and 5.3 cores, against 4.8 and 5.0), and a further loop after 0.5 ms (6.2). At the peak, rounds of 0.25 ms, writes with every third intake, and seven shards did 3.05, 2.97 and 2.88M a second, and the usual settings 2.50 just before them, or 2.99 without the shared sync. We take that for drift of the host, and changed nothing.

## Against 1b9dac7c

The two ran in turn. The new build, 06c70276, also has other work since that release.

| | 1b9dac7c | 06c70276 | Bar |
|---|---|---|---|
| Peak on 2M keys, millions a second | 1.77; 2.17; 2.63 | 2.59; 2.86; 3.24 | 1.4 times: **missed**, at 1.23 on the quietest host |
| …thousands a core-second | 127; 141; 159 | 170; 173; 195 | 1.4 times: **missed**, at 1.23 to 1.34 |
| 240,000 a second: cores | 6.8; 6.0; 6.4 | 5.2; 5.1; 5.1 | 0.65 of them: **missed**, at 0.8 |
| …write p99, ms | 14.7; 14.0; 14.6 | 14.9; 14.0; 12.4 | 0.75 of it: **missed** |
| [1,024 groups](273-many-groups-again.md), thousands a second | 558; 569; 711 | 710; 681; 826 | |
| …64 groups, beside the first of those | 2,084 | 2,194 | 70%: **missed**, at 32% for 27% |
| A lone write, ms | 1.80; 1.89 | 1.49; 1.70 | no slower |
| A lone read, ms | 0.47; 0.48 | 0.43; 0.48 | no slower |
| The slowest write; read of three kills, ms | 31; 29 | 37; 26 | no slower |
| The same of three freezes | 61; 57 | 57; 51 | no slower |

The host stole 2.6 and 1.1 cores in the first pair at the peak. The faults were at 240,000 a second, and three are too few to tell 31 ms from 37.

With 470 clients, one profile of each: rounds, peers' frames and sockets, the log and waking took 13.1 µs an operation at ec79676d, and take 9.2. That includes the clients' new homes, whose reads need more messages between nodes.

## What limits it now

At 240,000 a second, an intake still makes an entry of about three writes in each of some 45 groups, and five replicas touch cold memory for it. Before the last changes, that was 5.7 µs of an operation's 20. Peers' frames and sockets were 3.9, the log 1.8, and waking 1.6.
Reading clients more often shortens the median and costs more rounds, so the two bars pull apart. The p99 moved with no setting, and its cause was not traced.

Not built:

- A short path for leaders, about 5%.
- A pacer that counts the cost of its rounds. It still counts groups, so a cluster of 10 or 16 does not get the gain that a fixed pace showed.
- Index requests by the node. A follower that serves reads still asks for each group.
