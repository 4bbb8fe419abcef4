# 267. Reading in the zone

**Problem.** Two thirds of a sale's bytes are replies, and two of three came from another zone. Clouds charge for those.

**Design.** With `Options.Zone`, or `verdict proxy --zone`, a group's new reads go to a fit replica in that zone, unless its leader is there. That replica asks the leader for a read index, so reads stay linearizable.
It is the mechanism of [homes](265-homes.md), with the same ways out when such a replica fails. Writes go to the leader, since their bytes must reach it anyway. If the client uses homes, those in its zone come first.

**Measured** on a quiet 32-core machine. Five nodes were in three zones, as 2, 2 and 1 (`verdict local --zones a,b,c`). One generator for each zone offered 400,000 operations a second, with or without `--zones`.
The bytes are the growth of `bytes_sent` in `ss -tinp`, over the sockets whose two processes are in different zones. They leave out the headers of TCP and IP. The zones had no delay between them.

| Three runs, in turn | At the leader | In the zone |
|---|---|---|
| Bytes between zones for an operation | 463, 463, 463 | **162, 163, 164** |
| …of clients | 381 | 77 |
| …between nodes | 82 | 86 |
| Server cores | 9.4, 10.0, 10.2 | 10.4, 11.1, 12.1 |
| The median read, ms | 6.4, 6.6, 6.5 | 9.9, 9.6, 10.0 |
| Read p99, ms | 17, 17, 16 | 26, 22, 27 |
| The median write, ms | 11.6, 11.8, 11.6 | 12.9, 13.1, 13.0 |

The bar was 150 from a computed 420, which is 0.36. This is 0.35 of the measured 463, but **above 150**. What is left is writes: each value goes to its leader, and from there to three or four replicas in other zones.

**It stays an option.** It costs 11 to 19% more processor time and half as much again for a read, and a client cannot know its zone unless it is told. If all clients are in one zone, that zone's nodes serve all reads.
A zone that no node has is no error, since nodes come and go. The client then reads at leaders.
