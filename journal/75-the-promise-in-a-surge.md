# 75. The promise in a surge

It mends [70](70-admission-as-a-safety-net.md).

## The problem

Five nodes with one core each were offered three times their capacity, and a leader was killed. Both recorded runs answered writes more than two
election timeouts after the new leader, by up to 1.1 s. We guessed that the writes sat unread in connections. So we printed, ten times a second, what each
client had out, held and unsent, and what each node had taken, queued and left unread. We also printed the history of each late write.

The guess explained only the last of seven causes. The figures below are from those prints, on a machine that was not always quiet. The prints were not kept.

| What we saw | What we changed |
|---|---|
| A write that a node had refused waited again in the client, in a line that never refused anything. | That line is shed too. |
| After a failover, a write was sent again however late it was. So were 126,000 reads, ahead of the questions about writes. | One rule, in `dispatch`: while the window is closed, what has expired is refused and not sent. Its place in the window goes with it. |
| Each of 24 clients judged each of 64 groups alone. Most saw too little to notice the surge, and held writes for a second. | A client's groups share the time of the last refusal. |
| The client could wait three quarters of a timeout, and the node as long again. That left half a timeout for a commit that took up to one. | Each waits for half. |
| A brief silence made the client send a write a second time, without `FAILFAST`. No node may refuse that, and it waited for up to 780 ms. | In an overload, the first attempt has two timeouts. |
| A node had 100 to 150 ms of work in flight, and its turns took up to 70 ms. | An overloaded queue on a full node takes half of what it serves in a horizon. |
| A node that read little more than it served sent few marks. The backlog stayed in its connections, and elections followed. | A turn may take in twice as many requests as are in flight. |

## Options that we measured

**How much a turn takes in.** Five nodes on four cores, recorded. A crash is of the benchmark, in a storm of elections.

| Requests for a turn | Runs that broke the promise, or crashed |
|---|---|
| 2,048 | 3 of 4 |
| Half of the cost in flight, as before | 2 of 7 |
| Once, or three times, the cost in flight | 0 of 6 |
| Twice the cost in flight (7bd9d56) | 0 of 6, on five cores. But **the audit failed**: a write costs four, so a surge of writes alone made turns of 200 ms. |
| **Twice the requests in flight** | 0 of 5, and the audit's overload passed six times |

We had expected a smaller intake to help, since it shortens turns. It was the worst.

**Halving what every queue may take** failed TestAHotGroupLeavesAnotherItsShare: a cold group lost most of its load. Not halving at all had one storm of elections
in four runs, and longer tails. So only a queue that has been marked is halved.

**The fixed second.** By default a held request used to be refused after a second. In a closed loop on one machine the disk stalls for that long, and nothing may be refused there.
A request now waits for half of its timeout, unless there is a surge or an election. One run of three still refused a few writes (85ea1e8): while the disk stalled, the hot group's limit
decayed, and the whole loop piled up behind it. A queue now remembers its best rate for 30 s, not 2. Nothing was refused in the nine runs since. The slowest write is no quicker.

## What we got wrong

Refusing in the middle of another request's answer was new, and the client's driver gave the refused request that answer's value, and then its error.
Our load generator caught the first, before it was committed, and a reviewing model the second. Each has a test.

## What is left

The results (`results/busy-cluster.md` at 54ad0f1e) have the figures. A node that is too slow for 300 ms looks just like a surge of that length, and the client then refuses requests.
A surge's first 200 ms still overshoot, since no mark has come back yet. Reads from that time can wait for seconds in a hot group's queue.
