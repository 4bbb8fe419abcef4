# A sale that never sells out

## The problem

`flash-sale` has to run for minutes at 400,000 writes a second with more than 30% of them winning, since a
losing hold changes nothing and is cheap. Reads should mostly find real values, and the number of keys should
stay put. Under Zipf 0.99 the hottest of 1,024 sections takes 12% of the traffic: some 47,000 writes a second
on 7,500 seats.

## Keeping it steady

`TestSaleIsSteadyAtPeak` runs the real buyers against a model that keeps one token a seat, with 5 million keys
and answers in 10 ms. With `-sale-length`:

| | after | writes that won | reads that found a value | keys |
|---|---|---|---|---|
| sold seats stay sold | 1 s | 41% | 71% | 5.04M |
| | 10 s | 24% | 85% | 5.25M |
| | 60 s | 12% | 93% | 5.92M |
| **each sale is matched by a refund in its section** | 1 s | 51% | 67% | 5.01M |
| | 300 s | 49% | 68% | 5.01M |

Two other ways were argued, not measured. Sold seats that expire need a lifetime to suit each section's heat,
or the hot ones fill and the cold ones empty. Fresh seats for ever make every hold win, and the keys grow.

A held value is as large as a sold one, and a confirm carries both. With parties of up to four, a write
carries 474 bytes of values on average, more than the 384 of one value. Every result states that figure.

## Checking every answer

A value holds its token and a checksum over token, seat and noise, so any process can tell a real one. A table of
eight bytes a seat holds what this process knows for certain; an answer must agree with a fact that stood from
before it was asked until after it came. A seat sold twice by two processes needs no talk between them: one of
them loses a confirm, a refund or its final audit. `TestEveryFlawIsCaught` plants eight flaws in a store.
What this cannot see, such as a hold that lost a free seat, is left to `verdict check`.

## The generator's own delay and cost

All of this was measured while other work kept the machine's 32 cores busy, with load averages from 10 to 90.

We guessed that `time.Sleep` would do for a tick of 200 µs. An idle Go runtime waits in whole milliseconds, and
at 30,000 operations a second commands left 0.59 ms late on average. Sleeping in `select(2)` made it 0.19 ms.

With a target that does nothing, 2.4M operations a second take 2.3 cores. We guessed that the client and its
sockets would bring that to 6 or 8. Against five real nodes, 600,000 a second already take 5:

| Four or five workers | offered | done | cores | sent late by |
|---|---|---|---|---|
| one client for all, two runs | 600,000 | 530,000; 580,000 | 3.1; 3.5 | 771 ms; 35 ms |
| **a client each**, two runs | 600,000 | 607,000; 601,000 | 4.9; 5.4 | 4.0 ms; 2.4 ms |
| a client each, tick of 200 µs, three runs | 499,000 | 449,000 to 500,000 | 3.1 to 5.3 | 0.4 to 194 ms |
| a client each, tick of 1 ms, three runs | 500,000 | 499,000 to 503,000 | 3.8 to 4.0 | 1.8 to 3.7 ms |

One client is cheaper, as [19](19-client-cost.md) found, but its workers waited for its groups' locks and fell
behind, and a generator that falls behind measures itself. So each worker has its own, unless `--connections`
allows too few, and a result says when the generator was late. The longer tick saved a quarter of the cores in the
runs that kept up, but read p50 went from about 3 ms to about 7, so it was not kept. The profile is flat apart from
system calls (16%); the rest looks like cache misses as a request passes between a worker's core and a reader's.
These choices should be measured again on a quiet machine.

## What the first runs found

`verdict demo` showed a stall of 128 ms seconds after its failover, when leaders were being balanced. A candidate
that heard of a later commit passed it to Raft as a heartbeat, became a follower, and ignored its votes. That
cost 5 of 28 transfers a second election; after the fix, none of 42.

The test of 20,000 pending holds first waited for 10,000 of them to have a position while nothing could commit.
Under the race detector that never happened: they came in more batches than a leader keeps uncommitted, and
about 8,000 were logged. The set-up was wrong, not the server. It now waits for all to be pending and some to be
logged, and asserts what it did before.
