# 161. A thread for a busy shard

## The problem

One group served 0.9 to 1.0M operations a second, or 0.21 to 0.25M writes. The bars are 1.2M and 0.4M.

A trial build recorded every task. The leader's shard was busy 97% of the time, at 4.3 µs a write. On four cores of a Xeon it took 2.6 to 3.3.
A loop yields after a long task, and leaves the next round to whichever loop polls. So the shard kept changing threads. On an EPYC that often means another third-level cache; we infer that, and did not count misses.

Unless stated, figures here and in entries 162 to 164 are of five nodes and a generator on a 32-core EPYC virtual machine, with fsync. Closed loops measured 1.5 to 2 s. Every answer was checked, and none was wrong.

## Options

Thousands a second, in one sitting. Writes have 5,000 in flight, and the mix 10,000. Each row adds to the one above.

| | Writes | The mix | Cores, for writes |
|---|---|---|---|
| Before | 245; 245 | | 4.3 |
| Fewer copies of proposals and keys; a tighter search of the index; a large entry is prefetched 48 writes at a time | 259; 244 | 1,024; 1,049 | 4.2; 4.5 |
| A loop stays with a shard that is over 40% busy, outside the rounds | 270; 278 | 1,208 | 5.1 |
| **…and is locked to its thread** | 311; 290 | 1,237; 1,123 | 6.0; 5.5 |

The last two also have the signal of [entry 162](162-a-show-opens.md). The thread looks for work every 50 µs, so nobody has to wake it. A node gives up one processor in four.

**What it costs.** Followers get such a thread too, so a write takes 5 to 15% more processor time. At the peak of `flash-sale` it gave 1,934 and 1,886 thousand a second against 1,811 and 1,891, but 165 and 154 a core-second against 173 and 167.
So no shard gets a thread at the two slowest paces.

| Tried, and not kept | Writes | Without |
|---|---|---|
| One entry proposed in a turn, and 512 writes applied (noisy host) | 193 | 223 |
| A further loop after 0.1 ms of work, not 0.5 (noisy host) | 219 | 223 |
| The shard leaves frames of up to 256 KiB to the sender, which is 7% of its profile | 322; 319; 304 | 256; 322; 326 |
| Huge pages for the first 32 MB of keys (one node, Xeon) | 304; 301 | 309; 299 |

**Wrong guesses.** The first row of small changes should have saved a tenth by the profile, and is within the noise. So was the sender's.

## Where it stands

| In turn | 69a0d942 | Now | Bar |
|---|---|---|---|
| The mix, 10,000 in flight | 891; 911; 993 | 1,193; 1,199; 1,211 | 1,200 |
| The mix, 20,000 in flight | 960, in another sitting | 1,369; 1,419; 1,466 | **met** |
| Writes | 211; 210; 242 | 322; 319; 304 | 400: **missed** |

"Now" has other changes of the same day too. The limit is still that one thread. On the Xeon it spends 41% on deciding, 29 on applying, 18 on taking requests in, and 5 on answers. No function has over 6% by itself.

**Reads beside the writer** in one process were not built. They could overlap only deciding, and their delivery belongs to the shard. Followers take 15 reads in 16 off it altogether.

No test was changed.
