# 185. What is still refused near capacity

## The problem

With 200 clients, 0.7 C had [1,513 to 12,058 refusals](155-where-the-bars-stand-now.md). A throwaway build counted them by cause.
A few dozen writes waited too long, and the thousands followed from the span that those shortened. [184](184-refusals-do-not-choose-the-span.md) ends that cause: with 100 clients and five nodes on two cores, a kill had 6 refusals against 2,771.

## The first refusals

An urgent write had twice its *group's* credit. With so many clients that is a few reads, and a hot group has long since borrowed more. It may now borrow up to twice the *pool's* credit.
In that setting, 23, 43 and 1 writes waited too long without this, and 30, 3, 0 and 0 with it. On 32 cores there were too few either way to tell. So the gain is argued more than shown.

Those that are left came when a node's requests had stayed for over 75 ms, and it had cut its span to between 35 and 70. With a thousand connections, much of that stay is the cost of visiting them, which a short span does not lessen.

## What else was tried

The model has 200 clients at 0.7 C, 50 ms away, and a stall of 400 ms. The runs on two cores had 100 clients and a kill, at 133,000 a second.
Those on 32 cores had 200 clients at 210,000 a second, through kills, freezes and cuts. Their generator had only five cores. All figures are refusals.

| Rule | The model | Two cores | 32 cores |
|---|--:|---|---|
| **As it is** | 7,070 | 823, 1,145, 487 | Nine runs with none; 1, 5, 267 |
| A pool keeps its doubled places until it refuses, whatever the node's span | 2,818 | | Three with none; 1, 6, 192 |
| The same, but for the two places that it has not earned | 4,020 | 1,509, 9,135, 19,560 | Four with none; 4 |
| That, and the client's lag is not added to the span | | 19,603, 20,876, 14,066 | |
| The span does not cover a slow round | | | Three with none; 4, 110, 5,174 |
| Nodes aim for a queue of 100 ms | | | Six with none |
| A write is urgent after half a timeout | 2,798 | | |
| A write is urgent a round sooner | 6,324 | | |
| A write that is overdue goes all the same if it has credit | 6,839 | | |

None is kept.

- More places looked best in the model, and were no better on real nodes. The model has no cost for each connection.
- We had hoped that covering a round would make the client's lag needless. No test of the model missed the lag, but real runs were mostly worse without it.
- A queue of 100 ms is [the old trade-off](153-what-was-caught-goes-first.md): a surge's requests then took 120 to 172 ms, against 119 to 138.
- Earlier urgency fails TestOverloadIsServedOrRefusedWithinTwoTimeouts, since writes displace reads.

So flow control has lost one rule and gained one, and is no less code.

## The bar is still missed with 200 clients

We took the runs above to mean that it nearly held. It does not. `compare/overload.sh` gives the generator twelve cores, and all six of its runs (`git show f7a66b02:results/current/credit.txt`) had refusals: 15,151 to 60,941, against 1,339 to 85,381 at 72943cd1.
The median is worse, 21,000 against 8,000, at offered rates that differ from run to run. All had refusals before the fault. With four clients, neither build refused anything in nine runs.

Our guess is that a generator with few cores sends larger packets, and lags, which lengthens its span. Both flatter the runs above and in [184](184-refusals-do-not-choose-the-span.md). With twelve, nearly every call would be its own packet, and the nodes' four cores the limit. Those runs were not traced.
So the rules above were compared in too easy a setting. Try the queue of 100 ms in this one first.

## The closed loop of 200 clients

It is not shown to be slower than 69a0d942's. In turn on 32 cores, in thousands a second: 226, 197, 222, 176, 246 and 171, against 139, 193, 177, 228, 211 and 226.
Runs differ by far more than the 6% of [155](155-where-the-bars-stand-now.md). With 16 KiB and 100 clients on two cores, it was 17.9 and 20.1 against 17.0 and 20.0.

No existing test changed.
