# 531. What is left of a call

With 470 clients in a closed loop on a quiet 32-core machine, in microseconds for an operation, from one profile each.
The floors are computed: a packet each way for ten calls, at what the kernel takes for it here, and about 0.1 µs for each line that must pass between cores.

| | Before [530](530-calls-that-skip-their-group.md) | After it | Floor |
|---|--:|--:|--:|
| Starting a call | 4.1 | 1.5 | 0.6 |
| Handling its reply | 3.0 | 1.4 | 0.7 |
| Sockets | 1.8 | 1.4 | 1.2 |
| The monitor | 1.0 | 1.0 | 0.1 |
| The scheduler | 1.7 | 2.1 | 0.7 |
| The generator's own work, and the rest | 2.0 | 1.7 | 1.0 |
| **Client** | **13.6** | **9.1** | **4.3** |
| Clients' sockets | 1.7 | 1.3 | 1.2 |
| Parsing and starting | 2.3 | 2.3 | 0.8 |
| Handing back and replying | 1.7 | 1.5 | 0.8 |
| **The node's front** | **5.7** | **5.1** | **2.8** |

The runs had 709,000 and 982,000 operations a second. The first was on a noisier host, so the front's fall is no gain.

## A monitor that rests

Each client polled its links every 3 ms. That is 156,000 wakings a second in the generator, about as many as its packets cause, so the monitor also has a large share in the scheduler's time.

A node with many clients names a gap between packets, and is not pinged within two gaps. So the monitor now sleeps until a poll before a ping or a suspicion could be due. A link that breaks, begins to owe, or brings news of a node to avoid wakes it.
The silence is then counted from the last reply, and not from the poll that saw it. A test shows that a frozen node is found within two polls of the old time, for gaps of 1 to 50 ms. Without a gap, as with few clients, nothing changes.

With 150 clients on four busy cores, and gaps of 2 to 7 ms, the monitor's share of the client's time fell from 11.2 and 11.3% to 6.8, 7.7 and 7.7%.

The first form rested for two gaps less the silence so far, and gained little. We had guessed that gaps were 10 ms or more.
One timer for all the clients of a process was not built: it would help only the generator.
Its gain on 32 cores was not measured: the one sitting for it had a host that withheld 12 cores, and gave no figures.

## What showed no gain

Both were timed only on four cores, where a line passes between cores far more cheaply than on 32. So they may yet pay there.

| Change | Without | With |
|---|---|---|
| [A direct call prefetches all that it touches at once](patches/531-fetch-at-once.patch): starting, as a share of the client's time | 13.5, 14.1% | 12.5, 12.5; later 15.8, 13.8, 14.9 |
| [Denser tables by group at the node, and prefetching a short list of answers](patches/531-denser-front.patch): executing and replying, as a share of the shards' time | 20, 20% | 22, 19; later 23, 22, 22 |

## What stands in the way

- **The front is flat.** No function has over 0.15 µs of its own. A read has a call of 640 bytes, of which 352 are its request, and that passes from the reader's core to a shard's and on to the writer's.
  One command for a packet's reads would keep the requests, since ten reads meet about eight groups. Only joining the reads of all connections by group would remove them, for about 1.5 µs (computed). That was not built.
- **Packets cost about 5 µs an operation,** with the wakings and visits at both ends. A closed loop cannot wait for fuller ones, since its rate is its 20,000 calls over their time.
- **The generator has 29 threads for nine cores of work,** and 0.8 µs goes to `futex`. Fewer threads were not tried again.

## Other callers

Ordinary connections and the proxy use none of this. In seven pairs with b01ab46a on four busy cores, the proxy's pipelined `GET` had medians of 130,000 a second against 127,000, and its pipelined `SET` 28,000 against 23,000.
Runs of one build differed by up to twice, and two of the pairs had it a third slower. So a loss of a tenth would not have shown.
