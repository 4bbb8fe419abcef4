# 545. Where a read waits

With 470 clients in a closed loop, 1.6 million a second needs 12.5 ms a call. We had blamed the gaps between packets ([526](526-what-did-not-pay-in-the-write-path.md)). **That was wrong.**
[A trial build](patches/545-switches-and-laps.patch) timed each stage of one read in 32, and changed its switches every 1.5 s within a run. These are means in ms, with five nodes on a 32-core machine.

| | Before | [In step](544-replies-in-step-with-requests.md) | …with no gap |
|---|--:|--:|--:|
| In the client, for its gap of 7 ms, or its linger | 3.7 | 3.6 | 1.8 |
| In the socket, for the intake | 1.7 | 1.7 | 2.3 |
| For the shard's turn | 0.8 | 0.8 | 1.2 |
| For the check: our round, the peer's, and ours again | 4.1 | 4.0 | 5.9 |
| For entries to be applied | 0.2 | 0.1 | 0.3 |
| For the connection's writer | 1.6 | 1.3 | 1.3 |
| For the node's gap | 2.3 | 1.6 | 0.6 |
| **All, as the client sees it** | **15.7** | **14.2** | **14.4** |
| A node's round | 1.3 | 1.3 | 2.1 |
| Thousand packets a second | 151 | 166 | 304 |

So what a shorter gap saves, longer rounds take back.

## Each wait

The closed loop, beside the nearest turn without the change. Most are single turns, and turns of one setting differed by up to 5%.

| Change | Rate | Cost | Kept |
|---|---|---|---|
| The generator has 12 or 16 threads, not 29 | +2 to 6% | None; it saves 0.3 to 0.8 cores | In closed loops. An open one needs threads to keep its schedule. |
| Half the gap | +1 to 8% | 40% more packets | No |
| No linger beside the gap | Nothing | | No |
| Replies do not wait for the next intake | +2 to 6%, before replies were in step; nothing after | | No |
| An intake of 1.5 ms, not 3 | +6% on a quiet host, and nothing on others | 6% more packets | No |
| A further loop after 0.5 ms, not 1 | From −4 to +9% | A core, and up to 1.4 at a fixed rate | No |
| Writes gather for 3 or 4 ms, not 6, with a shorter intake | Nothing | Up to a core | No |
| Frames wait for no turns | +5%; the check takes 0.8 ms less | 75% more frames | No |
| Checks are answered at once | +8%; 1.1 ms less | 45% more frames | No |
| Rounds of 0.25 ms; more polls; shards run twice a round | Nothing | | No |
| Both patches of [531](531-what-is-left-of-a-call.md) | About 1% | | No |

The best turn had replies in step, the shorter intake, the sooner loop, those patches and 12 workers: 1.42 million, on 25 cores. The intake and the loop seemed to cost the peak up to 8%, but the host was noisier in just those turns.

Offered a million a second on a quiet host, writes had a p99 of 37 ms and reads of 23, and none failed. With 1 to 2 cores withheld, the writes' was 51 to 59, with replies in step or not.

## What stands in the way

**The bar of 1.6 million is missed.** A read passes five rounds, each of which lasts as long as its packets and turns take, and a write takes 25 ms. Each way to shorten them costs packets between peers, which 15 real servers lack, or cores.
At the best turn's 17.6 µs for an operation, servers and generator together, the bar would also need 28 of the 32 cores busy.
