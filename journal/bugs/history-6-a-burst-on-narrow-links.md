# history-6. One burst of large writes on narrow links stopped service

**Found by** a model that checked records of clients' requests against the promises. It is also K16, and was the worst part of [N6](N6-a-leader-deposed-for-its-backlog.md).

**How it showed.** Three nodes on links of 100 Mbit/s, with queues of 400 ms, were sent 192 writes of 1 MiB. Nothing failed. Yet there were about 200 elections, nodes said `unknown`, and small writes had their verdicts up to 9.7 s late.

## Cause

Earlier entries blamed the nodes' own traffic for the deep queue. **That was wrong.** We logged each lane four times a second:

1. The queue is the *clients'*. Their uploads fill it within a second, and keep it full for five. Round trips between nodes grow to between 0.4 and 2 s, while their lanes carry only a few hundred kB a second. Afterwards, with only the nodes' traffic, a round trip takes about 50 ms.
2. The full queue drops packets. Until TCP has repaired a loss, a control lane delivers nothing, for up to 1.7 s.
3. Every leader steps down after 200 ms of that ("too few voters answer"), and origins call themselves cut off after 500 ms. Nearly all elections came from those five seconds.
4. Each group's credit lets one write of any size go. With 64 groups, 17 MB waited in one lane, and every small write behind that. Each election sent them again.

## Fix

**A congestion stretches the waits** (`health/congestion.go`). Round trips grow before the first loss. If they have grown to most neighbours, a node waits six times that growth, and at most 5 s, before it takes anyone for silent.
That holds for leaders, followers, origins, the choice of a relay and the transport's redialling. Meanwhile no node is demoted for its link. Only answers count, so a cut alone stretches nothing, and one slow node is replaced as before.

**A large write waits at its origin while its lanes have a queue** (`origin/large.go`). The bound on a lane's unacknowledged bytes is what it has lately delivered in a round trip and a quarter of an election timeout.
A lane is never left idle for that. Other connections' small writes pass. The oldest large write goes first, and one at a time may always go.

**A burst announces itself.** A short queue overflows before any round trip has grown. So while a large write waits for the lanes, its node waits at least 400 ms for anyone.
Until the queues have gone, and for at most a minute, it also declines the controller's handovers. Without these two rules, the script passed three runs of four, and the audit's `narrow-burst` two of four.

No message changed, so peers of d0d74786 notice nothing.

## Designs, in the order tried

The finder's script, on four cores. Each row is one run, unless it has two figures.

| | Elections | Late verdicts | `unknown` from nodes | Large writes committed | Calls that waited 2 s |
|---|--:|--:|--:|--:|--:|
| Unchanged | about 190 | 143 | 35 | 125 | 2,433 |
| Stretched waits. The long gaps were learnt as jitter, so nodes seemed slow, and the balancer moved their groups. | 19 | 38 | 0 | 184 | 2,583 |
| Those gaps are not learnt | 0 | 0 | 0 | 192 | 2,161 |
| Large writes wait too. The stretch faded during a gap, and a silent peer's lane took any amount. | about 45 | 17 | 0 | 155 | 681 |
| **The stretch ends only when answers are quick again** | 0, 0 | 0, 0 | 0, 0 | 192, 192 | 386, 126 |

- A stretch that only faded with time also failed five of the simulator's seeds: a cut just after a slow spell was noticed late.
- Excusing a delay that has grown without a gap, while the lane is full, was meant for N6's test. It did not pass that, and failed TestABusyNodeWhoseLinksBecomeLongIsSlow.
- Pacing the lanes' sockets below the link's rate was not built. By cause 1, it would only have given the clients more of the queue.

With all the rules, the audit's `narrow-burst` passed ten runs of ten, and **the script nine of ten.** No node said `unknown`, and 128 to 206 calls waited 2 s.
In the run that failed, the controller wanted to move one node's groups from the start, and did so as the burst ended. One verdict then took 865 ms.
After [lineage-3](lineage-3-a-past-congestion-excused-a-slow-leader.md)'s fix, the audit passed two runs of two, and the script one of two, again with one late verdict (937 ms).

## Cost

A real failure during a congestion is noticed later, by up to 5 s, unless the process closes its connections. The same holds for a while after all links have become longer: a node takes a second to get used to each millisecond.
A large `FAILFAST` write that waits for a lane for half a timeout is refused. A leader that freezes with large writes waiting for it is replaced after 400 ms, where it took 30.

Three nodes on four cores, in turn with ace6f637. Other changes lie between the two builds. Large writes are of 1 MiB, on 16 connections.

| | Before | After, but for the last two rules |
|---|---|---|
| Small requests, with a busy loop on one node's core: thousands a second | 240, 258, 242 | 245, 289, 257 |
| Large writes on wide links, MB/s | 187, 175, 178 | 165, 186, 162 |
| One peer on 100 Mbit/s | 76, 107, 135 | 124, 115, 102 |
| One peer frozen | 387, 331, 347 | 332, 303, 315 |

This kernel cannot delay packets, so long links were only simulated: with round trips of 50 and 100 ms, bursts of 18 writes took within 5% of the time before.
The simulator does not count bytes on the wire as waiting, and a socket does. So a long link may have up to 4 MiB on its way before it has shown any speed.

**What is left.** While the uploads fill the link, a round trip takes a second, and a write needs several. The proxy and the Go client then time out, and say `unknown`: 6 to 15 times in a run, against 169.

**Tests.** TestLossesInAFullQueueDeposeNoLeader and TestSmallWritesPassABurstOfLargeOnes fail without the fix. TestACutIsNoticedWhileQueuesAreFull and TestACutIsNoticedAsSoonAsEverOnceQueuesAreEmpty bound the cost.
