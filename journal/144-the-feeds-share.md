# 144. The feed's readers have a share of the processors

## The problem

Readers could take the cores from writes ([journal 115](115-a-live-seat-map.md)). Nothing bounded what they were given.
By reading, we also found that a reader of a busy tag could miss the shared copy for ever: a replica's cursor lay beyond the copy, so it asked the replica again, which again had a change.

## What was built

- A cursor beyond the copy waits two intervals for it, and any complete page starts the copy.
- Readers at one cursor share a page. Finding it took 9% of the nodes' time.
- Every page, and every read of a replica, pays an estimate of its cost from a quarter of the processors. Beyond that, readers wait in a fair queue. A read of a replica counts eight times there.

Only the third was measured by itself.

| Option | Result |
|---|---|
| No limit (with the first change) | Holds beside 300 greedy readers: median 21 ms, against 3 ms with an eighth |
| Each connection rests for its cost times a common factor, which a controller adjusts | Modest readers fell 0.8 s behind. It needs state in each connection, and was dropped uncommitted. |
| A fair queue, an eighth of the processors | Best for writes, but 1,000 honest readers had a median of 46 ms. We blamed the queue's hand-overs, wrongly: a local node has two processors, so the share was too small. |
| A quarter, at 3 ns a byte | The limit was never reached before the cores were full. |
| A quarter, at 8 ns a byte | Ten readers of a very busy tag wanted more than an equal share beside 300 that searched, and fell 2 s behind. |
| **The same, and replicas' reads weigh eight times** | Those ten had a p99 of 41, 59 and 106 ms. |

## Figures

`go test ./e2e -run CrowdFollows -follow-for 3s -v`: three nodes, the readers and 40,000 holds a second on four cores of a fully loaded machine.
Old and new ran in turn, before the weight was added. Times are p99 in ms, after the first two seconds.

| | Old | New |
|---|---|---|
| 1,000 readers of 500 seats: changes | 76, 87, 82 | 74, 65, 59 |
| The same in the first two seconds, when all seats go at once | 147, 150, 167 | 170, 196, 150 |
| The same at a calmer time, with 3 ns a byte | 47, 46, 40 | 35, 127, 65 |
| 300 readers of one old page: holds | 54, 59, 65 | 20, 16, 11 |
| and the changes of ten other readers | 85, 97, 92 | 43, 37, 31 |
| 300 readers that search for a quiet tag: holds | 65, 56, 83 | 118, 20, 17 |
| 1,000 readers of 20,000 seats: holds | 306, 309, 308 | 43, 50, 26 |
| and holds that were not committed, of 200,000, opening included | 119,727; 119,115; 85,083 | 30,810; 26,292; 782 |

With the weight, the 1,000 readers of 500 seats had 71, 66 and 66 ms, and five minutes later 52, 45 and 43. With 20,000 seats, 0, 0 and 14,851 holds were not committed.

## Left

**The bar of 50 ms is missed here,** in four of those six runs. Up to 50,000 pages a second each take a read and a write at both ends, and those fill the four cores: the holds themselves had a p99 of 31 to 42 ms, and the interval adds 20.
Journal 115 measured a shorter interval, which was worse. It was not measured with readers on cores of their own.

Holds still fail in the last case. The readers share the sender's process and the nodes' cores there, and we have not separated that from what the nodes do.
`SCANV` pays nothing from the share.

No test was removed, changed or loosened.

## On 32 quiet cores

The same command at c2570278, three times. Every hold committed. Times are the changes' p99, in ms.

| 1,000 readers of | After two seconds | In the first two |
|---|---|---|
| 500 seats | **28, 29, 28** | 49, 49, 55 |
| 20,000 seats | 1,547; 1,844; 1,909 | 784; 970; 1,021 |

So a section meets the bar once it has cores, but for the opening of one run. The second row delivers 8 million changes a second, and its readers fall behind while the holds' p99 stays under 10 ms.

On the same machine one pool of five replicas took 140,400, 140,351 and 140,449 `RESERVE`s a second, from `redis-benchmark -c 50 -P 64 -n 400000`.
