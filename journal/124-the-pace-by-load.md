# 124. The pace by load

## The problem

The peak's profile is flat. In percent: reading clients 16, applying 12, writing to clients 12, serving reads 11, proposing 8. Most of the rest is paid for each round of Raft, and not for each operation.
One node without replication and with large batches needs 2.9 µs an operation on a Xeon, and four followers add about 1. So **250,000 a core-second is about what this design does with rounds that cost nothing.** The method is in [123](123-checks-answered-on-arrival.md).

## At the peak

Thousands a second, then thousands a server core-second. Each block is one sitting, and its first row is what the others change.

| | | |
|---|---|---|
| *Clients are read every 3 ms* | 1,732 to 1,780 | 119 to 127 |
| Every 5 ms | 1,743 | 142 |
| A group's next batch waits up to 5 ms for the last to commit | 1,755 | 134 |
| A further loop after 0.7 ms of backlog, not 2 | 1,846 | 109 |
| At most two loops | 1,296 | 125 |
| Five shards, not 13 | 1,430 | 130 |
| Each node held to six cores; to three | 1,696; 1,536 | 124; 135 |
| The heap in huge pages | 1,723; 1,751 | 122; 123 |
| Followers apply six entries at a time | 1,794 | 130 |
| *Every 3 ms, with 123's last row and a cheaper generator* | 1,879 | 142 |
| **Every 4.5 ms** | 1,891 | 162 |
| Every 6 ms | 1,674; 1,685 | 150; 149 |
| …and followers apply three entries at a time | 1,686; 1,726 | 141; 148 |
| …and 32 shards | 1,663 | 142 |
| …and a quarter of the collections | 1,664 | 139 |
| …and profile-guided compilation | 1,773 | 164 |
| 4.5 ms, intake for up to 5 ms, a loop after 1 ms | 2,125 | 133 |
| *4.5 ms, profile-guided* | 1,874; 1,921 | 165; 177 |
| Not profile-guided | 1,865; 1,885 | 167; 162 |
| **Intake for up to 4 ms of a round, not 2** | 2,002; 1,969 | 157; 164 |
| **A loop prefers the tasks that it ran last**, and never yields | 1,909; 1,916 | 183; 181 |
| Eight shards | 1,923 | 178 |

Rate and cost trade against each other along one curve: more loops make shorter rounds, and so more of them.

A node that takes over 250,000 commands a second for many groups now reads its clients every 4.5 ms, for up to 3.5. A failover at 700,000 a second is below that.
The preference is kept for shards only, since among thousands of connections it could pass one over for ever. The yields stay, since they protect pings when processors are short. That reduced form was not measured by itself.

Holding back a batch costs a write 1.3 ms at a tenth of the peak, and saves nothing there. Applying late gains nothing.
**Profile-guided compilation gains 0 to 9%, and is not adopted.** A `default.pgo` has the tests of `cmd/verdict` compile every package again, and CI has no time for that.

## At 240,000 a second

| | Cores | Write p99, ms |
|---|---|---|
| *First sitting* | 5.8 | 14.1 |
| Three shards | 5.3 | 13.2 |
| Each node held to two cores | 4.6 | 11.8 |
| Loops locked to threads, and never yielding | 5.4 | 10.3 |
| *Second, on a busier host* | 6.1 | 19.5 |
| **A leader's own entries wait up to two rounds for its peers', and share their sync** | 5.8 | 18.7 |
| …and an eighth of the collections; `O_DSYNC`; copies of batches up to 64 KiB | 6.0; 6.0; 6.2 | 18.9; 19.3; 18.6 |
| …and loops locked to threads | 5.9 | 13.4 |
| *Third, profile-guided* | 4.9; 5.6 | 14.3; 11.5 |
| **A further loop after 1 ms**; after 0.5 | 4.9; 5.1 | 11.5; 10.5 |
| After 0.5 ms, and clients read every 2 ms | 6.8 | 9.5 |

The shared sync cut a node's batches from 677 a second to 618, and on four cores from 643 to 431. Its gain in cores is within the noise.
Locked threads were not adopted: a task that blocks keeps its goroutine, and would then keep a thread.

**The bar of 4 cores and 6 ms is missed, and its halves pull apart.** A node takes 14,000 entries a second of three writes each. Two of the five cores are the kernel's: a batch of the log costs about a dozen thread switches.
A write's median of 6.5 ms is the generator's tick, half an intake, three rounds and two syncs in turn. Only fewer groups in each round would help both.

We guessed that collection made the tail. It does not. The busiest node's one loop is nearly full, and a task's average cost hides that a turn after an intake is several times longer than the others.

**A lone client** has medians of 0.3 to 0.5 ms for a read and 1.2 to 1.7 for a write, against bars of 0.3 and 0.75. `O_DSYNC` gave 1.5 for 1.7, and locked threads nothing.
A read is four wake-ups of sleeping processors besides the client's own. A write adds ten flushes of one disk, at 0.5 to 0.7 ms.

## Tests

`TestOnlyWritesToManyGroupsAreMadeToWait` names the second pace where it named the first, which is the same one as before. It has two new cases. The tests of the schedule pass it no loop. None was removed or loosened.
