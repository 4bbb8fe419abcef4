# 320. Loops, prefetching, and what else did not pay

After [318](318-few-packets-between-nodes.md), we looked for the rest of the bars in the loops and in the core. Unless stated, a figure is one run of 2 s on a quiet 32-core machine. Two runs of one build differ by up to a tenth.

## Loops

The peak's pace called a fourth loop only for a backlog of 6 ms, so five nodes stayed at 15 cores of 32. We built a rule that halves the backlog for which a loop is called, while rounds overrun the intake's period.

| The peak, on 500,000 keys | Millions a second | Thousands a core-second | Server cores |
|---|--:|--:|--:|
| 1b9dac7c | 1.84 | 127 | 14.5 |
| **No limit of three loops, and no rule** | 2.94 | 177 | 16.6 |
| The rule, after a round of 3 ms; of 1.5 | 2.81; 2.92 | 171; 176 | 16.4; 16.6 |
| The same, with a quarter of the backlog | 2.51 | 160 | 15.7 |
| The same, with writes every 12 ms | 2.89 | 180 | 16.1 |

Only the limit was removed. Two earlier sittings had 1.57 and 1.84 million with it, and 2.33 and 3.11 without (the last with half the backlog). Both runs with the limit had a stall, so they overstate the gain.
**We guessed wrong that idle cores were the limit.** Servers and generator now keep 25 of 32 virtual processors busy, and a further loop finds no further shard to run.

At 240,000 a second, fewer loops and rounds of 0.5 ms gave 4.9 to 5.2 cores, against 4.7. An earlier sitting had suggested 4.4 against 4.7. Nothing was changed.

## Cold memory

A replica, its leader's part and its tracker have 7 KB. We prefetched them all at a group's first event in a turn, and switched that on and off every 0.2 s within one run, on five shared cores.
The shards' processor time fell by 4% with 64 groups, and rose by 1% with 1,024. It is not kept. So the misses are spread beyond those three, over the library's state, the log and the keys.

Kept, without a gain that a whole run can show: two batches of reads are kept out of a map, a search of the outcome table looks at its last bucket first, votes are counted without an iterator, and the client finds a group's usual account first.
In profiles, the first three touched 1 to 2% each of the servers' time with 1,024 groups, and the last 4% of the client's. The simulator's digest is the same.

## Weighed in profiles, and not built

| | What it could remove | Why that is too little |
|---|---|---|
| A short path for leaders | The library's proposing, acknowledging and `Ready`: 4.7% at 240,000 a second | The short path would keep some of that, and need a second copy of the commit rule. |
| One record for all groups' appends | Encoding and decoding: about 5% | The entries must still be copied, and each replica visited. |
| Index requests by the node | A third of the messages with 470 clients, and the lightest: about 5% (computed) | The leader still needs a round for each group, and the follower two visits. |
| A client's writes of one packet as one request | `REQ` is 2% of the servers' time with 470 clients | A packet had seven calls, and so about one write. |
| No rounds while only the intake is awaited | About 3 of 12 wakings in an intake, or 2% (computed) | It needs a second set of sockets to wait on. |

TestAPaceCallsOnlyItsFirstLoopsSooner tested the limit of three loops, which is gone. TestAPaceCallsLoopsSooner has its scenario without that limit.
