# 122. A backlog's last round, a resend's question, and where the bars of overload stand

## Writes that were cancelled for nothing

A backlog of 20,000 once had three writes cancelled, though its last verdict came at 194 ms. Reading found two causes.

- An origin repeats what has had no answer for 100 ms, and then counted all of it as unsent. It now goes by how far it has ever come.
- It cancelled the last few writes that its credit did not cover, though their cancellations take the same round. That round may now take twice the credit, if that ends the backlog.

With the first alone, one run of three committed all, on four cores of a quiet machine. With both, five of five did (200 to 298 ms), and five of five on four cores of a busy one (236 to 311). The quiet machine's memory had been touched first in the second set, so that is no clean comparison.

On two cores it still misses. The backlog takes 0.7 core-seconds, with no idle moment. The profile is flat: 19% applies the writes, and a quarter is page faults and collection in processes that have just started.
A larger first credit would save a round. It was not built, since it raises the bandwidth that links must have to spare.

## W3

A node without a replica now asks the leader, once, about each write with an ID that waits for credit. Questions are free, and cost a tenth of a write. A backlog is left out, since it has its verdicts in time.
TestAResendOfACommittedWriteDoesNotWaitAtANodeWithoutAReplica has lost its mark, and is otherwise unchanged.

## The bars

Five nodes on four cores of a quiet 32-core machine, at times beside other cases. Each figure is one run, so **no bar has had its ten**. `compare/overload.sh` runs them all.
C is this build's closed loop of 2 s. With small values a surge commits 1.4 to 1.6 times C's writes, so that C is low.

| Surge; a kill, a freeze | The last verdict, ms | Late, of the open | Caught writes that commit | In [110](110-credit-in-a-surge.md) |
|---|---|---|---|---|
| 3 C, 4 clients | 359, 278 | 0 | 94%, 95% | 232; 49% |
| 3 C, 200 clients | **460, 460** | 3 of 1,938; 7 of 2,366 | 97%, 97% | 384; 84% |
| 10 C, 200 clients | **459, 409** | 16 of 3,098; 1 of 2,927 | 88%, 85% | 508, 518 |
| 10 C, 4 clients | **1,599, 1,668** | over half | **22%, 21%** | 1,622, 1,011 |
| 10 C, 16 KiB, 4 clients (a slightly earlier build) | 184, 310 | 0 | 97%, 99% | 289, 281 |
| 10 C, 16 KiB, 200 clients | 341, **1,135** | 0; 42 of 849 | **70%, 67%** | 1,072, 1,016; 36%, 33% |

All of those served over C. At 3 C with 16 KiB and 4 clients, verdicts after the fault were in time in three runs, which served **67**, **85** and 106%. With 200 clients and small values, latency was usual again only after 1.5 to 2.7 s.

- **4 clients at 10 C** measure the generator, which made about 4.6 of 4.9 million calls a second and was 1.6 to 2.6 s behind. Neither 28 workers, nor 14, nor ending their shared lock mended that.
- **With 200 clients,** rounds take about 145 ms, of which a node sees only a part. In traces on fewer cores, the late writes had been sent within 100 ms of the election, and the new leader's first round took two or three usual ones.
  Two designs were measured. With the node's span alone, the last verdict came at 802 to 4,079 ms, though the generator also lagged more then. The table has a client that takes 70 ms in a surge. Timing requests from their arrival in the socket is the next thing to try.

So **P1 stays open.** TestVerdictsArePromptInASurge passed 16 of the last 18 runs, and the others had 410 and 435 ms.

At 0.7 C, with a kill, a freeze or a cut, the last two builds refused nothing in six runs of six with 200 clients, three of three with zones, and four of five with syncs of 50 ms.
The fifth was a cut with a recorded history and 18 elections, where 13 are needed: **1,833** writes met their deadline. With 200 clients and a generator on four cores, p99 was 0.5 to 1.3 s.

Seven histories were recorded there and on a busy machine. None had a wrong answer or a loss. Two, with 16 KiB, failed `prompt`. In the one that was read, the late writes were the 300 kB ones that stock the seats, with five nodes on one core.

Backlogs of 100,000, and of 4,000 large writes, **missed** on the quiet machine beside other cases: 494 to 675 ms, and 459 to 553. One of 100,000 took 390 ms on four free cores of another.

## Flow control is not less code than before this

The files that [95](95-credit.md) counted, with `settle/{credit,pool}.go`, `origin/credit.go` and `fate/grant.go`, have about 2,290 lines. They had 2,053 before, and d6876b1 had 2,666. The pool's places are the growth.
Four files of `api` were to be folded into credit, and were not.

| File | Why it stays |
|---|---|
| `cores.go` | Tried. Without it no leader is deposed any longer. But beside 400 large commands a `PING` took 206 to 248 ms, against 46 to 54, in three runs each. Its two heaps are gone. |
| `room.go`, `large.go` | They are the hard limit on memory. Credit counts work that is under way, and not input that is incomplete or replies that nobody reads. |
| `waiting.go` | Commands for a group that waits cost no credit, since a backlog must be read to get its verdicts. This is what bounds them. |

W4 and A42 stay as they were: ended for clients that keep their credit, and open for others. N6's two remaining parts were not attempted.
