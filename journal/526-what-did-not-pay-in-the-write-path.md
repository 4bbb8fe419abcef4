# 526. What did not pay in the write path

Five nodes on a quiet 32-core machine, with 470 clients unless stated. The first table's variants took turns every second within one run, at 800,000 or 900,000 operations a second.

| | Servers' µs for an operation: without | With |
|---|---|---|
| [A follower applies plain appends itself](patches/526-followers-apply-ahead.patch), and tells the library only at heartbeats | 16.3; 15.5; 13.4 | 16.1; 15.5; 13.7 |
| A loop yields after it has called another, which saves the runtime's pause before it steals | 16.1 | 16.4 |
| Entries wait up to 1 and 2 ms for a common sync, not 0.3 and 1 | 16.1 | 16.2 |
| Echoes stand for heartbeats, as with [many groups](273-many-groups-again.md) | 16.1 | 15.8 |

The last would change how failures are noticed, for 2%. Its saving of frames led to [527](527-heartbeats-wait-for-the-round.md).
The first passed the simulator. We had expected 2 to 3% of it, since a follower that serves reads applies each entry alone. But the whole library is under a microsecond, so a leader's short path was not built either.

## Profile-guided compilation

[The profile](patches/526-profile-guided.patch) came from three cores. Thousands of operations a second, in turn, in two sittings:

| | Without | With |
|---|---|---|
| 470 clients | 993, 979, 909; 1,160, 1,121 | 935, 935, 970; 1,124, 1,128, 1,155 |
| The peak | 2,951, 3,024; 3,299 | 3,124, 3,283; 3,287 |

It gains up to 9% at the peak, and nothing for the main job. Making such a build from nothing took 3 minutes of processor time against 1.3, on top of the tests' own. It is not adopted.

## Where the time goes

Microseconds for an operation in a closed loop, from one profile each. The first sitting's host withheld more, and the second has other work too, such as [direct reads](520-a-read-takes-one-round-trip.md).

| | 626331d8, at 723,000 a second | Later, at 1,094,000 | The least |
|---|--:|--:|---|
| Reading clients, and replying | 5.4 | 4.7 | 1.8 with [twelve clients](321-the-bars-of-speed-again.md) |
| Applying | 1.4 | 1.2 | 1.0, likewise |
| Proposing | 1.1 | 0.7 | |
| Taking peers' frames, and their messages | 2.6 | 1.6 | |
| The rest of the shards' turns, mostly reads | 4.4 | 3.3 | |
| Sending, the log, loops and the collector | 3.8 | 2.7 | |
| **All** | **18.7** | **14.1** | 5.2 at the peak |

No function has over 4%. Every group makes one entry in a period now, so only fewer logs would save more of the rounds.

**The closed loop is limited by waiting, and not by loops.** 20,000 calls in flight at 1.6 million a second must take 12.5 ms, and the median read takes 15. Offered 800,000 or a million, it took about as long as in the closed loop, because of [the gaps between packets](356-a-gap-between-packets.md).
Calling loops sooner gave 1% ([525](525-what-a-forwarded-write-costs.md)). Two nodes with 8 processors each and 200,000 calls in flight used 5.7 cores each, so nothing holds a node to three. We did not drive one to all eight.
