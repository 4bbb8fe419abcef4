# 162. A show opens

## The problem

`on-sale` should have a write p99 of 10 ms, and had 26 to 78. [A trace](161-a-thread-for-a-busy-shard.md) showed three causes that were ours.

- **The pace.** The quiet sale writes to about 18 groups in 2 ms. With the show's commands, that at times passed for the peak, and the leader then read its clients only every 4.5 ms.
- **Reads left the leader only once they queued,** and came back when they did not. The writes stood in the same queue.
- **A backlog fed itself.** One turn of the shard took 59 ms, and 7,692 page faults.

## Options

One run of 3 s each, in one sitting. Times are of writes, in ms.

| | Median | p99 |
|---|--:|--:|
| Reads are spread when they queue | 8.4 | 41 |
| **A busy shard has a thread. Its node pushes `busy`, and clients then spread a group that has much of their reads** | 8.5 | 67 |
| **…and no pace.** The rows below add to this | 6.9 | 22 |
| **Batches of reads of 256 KiB** | 7.0 | 33 |
| A round only every 0.25 ms | 7.4 | 65 |
| No lingering in the client | 7.0 | 57 |
| That, eight workers in the generator, and a loop after 0.15 ms of work | 7.6 | 94 |
| No lingering, eight workers that poll every 0.4 ms, and one sync for batches of up to 128 KiB | 5.7 | 38 |

Only the medians can be compared. The p99 depends on whether the run had an episode of backlog. The last row doubles the log's bytes, and part of its gain is the generator's, so it was not kept.

There is now no pace while one shard has 87% of a node's commands.

## Where it stands: missed

The first 5 s, in turn.

| | 69a0d942 | Now |
|---|---|---|
| Write median | 1,360 (noisy host); 9.5; 8.1 | 8.6; 7.4; 7.1 |
| Write p99 | unserved; 61; 39 | 29; **111**; 36 |
| …in the first 100 ms | 393; 74; 77 | 39; 35; 25 |
| The other groups' p99 | 1,442; 21; 15 | 21; **82**; 19 |
| …before the opening | 37; 7.5; 8.2 | 11; 16; 15 |

The opening and the median are better, and **the tail is not.** One run of 20 s, just after that noisy one, left 3% unserved. Calm tenths of a second have a p99 of 10 to 14 ms.
We do not know why the last row is higher. In four more runs of the new code it was 7.7 to 8.6.

**Found afterwards.** A client took reads back from followers that answered later than the leader. But a follower's read waits for the leader, so that happened just when the leader was behind.
With five nodes on four cores, its share of the reads rose to 70% and more, again and again. Now a busy leader gets none back, and stays busy through a pause of 50 ms. Its share there is mostly under 20%.
Those cores were full, so latency shows nothing there, and **the table above is from before this change.**

**The bottleneck.** The leader's shard is 66 to 80% busy, so it works off any hiccup slowly. The generator's workers are as busy, and stall for 10 to 24 ms.
And a sync takes 1 ms at the median and 4 at p99, with five logs on one disk. The quiet sale alone has a p99 of 7.5 ms. One node without a disk serves 600,000 a second at 7 to 9 ms, on the Xeon.

## Tests

`TestOnlyWritesToManyGroupsAreMadeToWait` divides its commands among ten shards, since the pacer now counts by shard. Its cases demand what they did, and it has one more.
