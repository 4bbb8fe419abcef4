# 516. How long to wait for a silent leader

It changes a rule of [165](165-elections-on-noisy-machines.md). No rule about votes has changed, so the proofs stand.

## The problem

A node suspects a neighbour after 20 ms of silence, and learns to wait out the gaps that it has seen, which went up to a whole election timeout.
On noisy hosts every node soon waited 180 to 200 ms. An election needs the third of four to notice, and a node's own stalls do not count as time. So it came 290 to 480 ms after a crash.
The question was whether a fixed half timeout would do better, in the time until writes have settled.

## Measured

    verdict bench faults power-off=700ms --count 5 --groups 22 --keys 20000 --clients 120 --rate 40000 --node-packets 13000 --stolen 0.5

That ran once for each rule, on five cores of a busy machine, with the changes of [515](515-one-home-whatever-happens.md) and [517](517-clients-that-move-as-a-herd.md).
A temporary patch had nodes count each client four times, as if there were 480. The election's time includes about 30 ms for making the cut.

| The wait | The first election, median ms | The slowest write of each crash, ms | Each 100 ms's p99, mean | Elections by suspicion |
|---|--:|---|--:|--:|
| 20 ms, learning up to 200, as it was | 351 | 935, 507, 1,070, 630, 593 | 284 | 36 |
| Always 100 ms | 253 | 568, 404, 481, 595, 486 | 234 | 71 |
| **20 ms, learning up to 100** | 196 | 486, 364, 580, 441, 461 | 200 | 81 |
| …in another run | 228 | 994, 372, 600, 342, 401 | 243 | 74 |
| …and congestion excuses at most 100 ms | 188 | 559, 403, 470, 511, 817 | 247 | 94 |
| 20 ms, learning up to 50 | 129 | 775, 289, 486, 2,314, 1,147 | 402 | 175 |

**The wait is now learnt up to half a timeout.** On noisy hosts that is as good as a fixed half, and on calm ones it is 80 ms sooner. An election costs its writes about as much as a stall of 100 ms does, so a longer stall is not worth waiting out.

**It doubles the elections on such hosts.** Before clients ceased to herd, the same limit made things worse: 573, 468, 891, 1,323 and 3,525 ms, since each suspicion drove them together.

No correction of [375](375-each-correction-of-health-turned-off.md) became needless, because the 20 ms stay. The other rules differ from this one only in a constant of `judge`, or in the setting `suspect-after`.

## A ballot that was thrown away

On 15 servers, 26 of the 30 groups of a silent zone had a leader within 125 ms of the first suspicion in their cell. The other four took 270 to 370 ms, and each had skipped a term.
It did not come again in 62 elections on a calm machine, but it did with `--stolen`, where each campaign was logged. A split vote had been the guess, and was wrong.

With three of five left, a ballot needs all three. One of them stalled for 150 ms. After 100 ms the candidate began a new campaign, and so ignored the vote that came as the third woke.
That voter then gave the dead ballot its time, and refused the new one. Three groups had their leaders 170, 250 and 400 ms after it woke. Those whose candidate was the stalled node had them after 7 to 18.

A replica now keeps a ballot while it lacks only voters that have not been heard since, and for a quarter of a timeout after they are. In six cuts of a zone at 30,000 a second, once for each build:

| | Elections with a second campaign | The slowest write of each cut, ms |
|---|---|---|
| Before | 15 of 154 | 672, 570, 1,541, 1,096, 747, 358 |
| Now | 7 of 101 | 635, 572, 673, 621, 395, 312 |

That is within what such runs differ by. A run at 60,000 a second, which the three could not carry, was worse than the one before it. That the real servers had this cause is likely, and not shown.

## What is left

- A voter that has entered the term, and whose sync takes over 100 ms, still loses its vote. Its standing does not tell that from a split.
- A full link still lengthens the wait, to six of its round trips. In the overloaded runs a zone's groups had no leader for 360 to 540 ms.
