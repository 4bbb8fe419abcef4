# 321. The bars of speed, again

b3dc4049 has [318](318-few-packets-between-nodes.md) to [320](320-what-did-not-pay.md), and other work since the release, such as the gap between a crowd's packets.
It ran in turn with 1b9dac7c on a 32-core machine, each with its own generator, in runs of 2 to 2.5 s. The host withheld up to 2 cores in the second pair, and up to 5 in the third. No answer was wrong.

| | 1b9dac7c | b3dc4049 | Medians' ratio | Bar |
|---|---|---|--:|---|
| 470 clients: thousands a second | 428, 497, 424 | 798, 705, 630 | 1.65 | 2: **missed** |
| …for a server core-second | 30, 34, 32 | 58, 55, 51 | 1.7 | 2: **missed** |
| …the client's µs for a call | 23.8, 22.7, 24.3 | 14.4, 15.2, 14.6 | 0.61 | 0.5: **missed** |
| The peak on 2M keys: millions a second | 1.67, 2.56, 1.90 | 2.95, 2.91, 2.17 | 1.53 | 1.4: **not shown** |
| …thousands for a core-second | 115, 158, 131 | 177, 180, 157 | 1.35 | 1.4: **missed** |
| 240,000 a second: cores | 6.0, 6.6, 6.1 | 4.8, 5.8, 4.9 | 0.80 | 0.65: **missed** |
| …write p99, ms | 14.0, 13.6, 13.9 | 11.7, 14.8, 12.4 | 0.89 | 0.75: **missed** |
| 1,024 groups: thousands a second | 649, 670, 548 | 931, 698, 730 | 1.12 | |
| …64 groups, beside the second | | 1,924 | 36% | 70%: **missed** |

The peak's medians meet the bar, but the release's first run had a stall, and the other two pairs give 1.14.
A closed loop of 1,000 calls with one write in a hundred, which a pace could have slowed, did 459,000 a second against 361,000 (one run).

## The roofline for 470 clients

Microseconds of the servers' time for an operation, from one profile at 718,000 a second, while the host withheld 2.6 cores. The other columns are of [268](268-what-470-clients-cost.md).

| | 1b9dac7c | 06c70276 | Now | 12 busy clients |
|---|--:|--:|--:|--:|
| Clients' sockets | 6.5 | 2.4 | 1.3 | 0.4 |
| Parsing and replying | 5.0 | 4.1 | 3.7 | 1.4 |
| Reads, proposals, and the origin | 2.7 | 3.2 | 2.5 | 1.1 |
| Applying | 1.8 | 1.4 | 1.3 | 1.0 |
| Raft and frames | 5.2 | 4.5 | 4.9 | 1.8 |
| Peers' sockets | 1.2 | 1.0 | 0.9 | 0.5 |
| The log | 1.3 | 0.7 | 0.8 | 0.4 |
| Waking, loops, collector | 3.4 | 2.3 | 2.4 | 1.0 |
| **Servers** | **27.1** | **19.6** | **17.8** | **7.6** |
| Packets | 1.0 | 0.39 | 0.17 | 0.06 |

## What limits each

| Bar | Designs that were measured | The limit now |
|---|---|---|
| 470 clients | Homes and fewer frames; writes every 12 ms, which served 8% less | Each of five homes visits each of 64 groups twice in an intake, for about six reads. The generator takes 10 cores beside the servers' 13. |
| The client's time | Fewer ticks; prefetching ([268](268-what-470-clients-cost.md)) | In a profile, starting a call is a third and finishing it a fifth, nearly all in first touches of 30,000 groups' memory. Sockets are a fifth. |
| The peak | More loops; a longer period of writes ([320](320-what-did-not-pay.md)) | The machine: 25 of 32 virtual processors are busy. Rounds are 0.9 µs of 6.3, and applying as much. |
| 240,000 a second | Writes every 6 ms: 4.8 cores and 13.1 ms, beside 4.8 and 11.7. An intake of 2 ms: 5.5 and 13.3, beside 5.8 and 14.8 | An entry has three writes, and an intake has three frames for each peer and a sync. No one part has a tenth of the profile. |
| 1,024 groups | Longer periods ([273](273-many-groups-again.md)); prefetching | A round for each group, of writes and of reads. Only a log that groups share would remove it. |
