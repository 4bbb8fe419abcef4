# 500. A round has a bound

## The problem

After a surge from 2,000 clients nothing was served ([surge-5](bugs/surge-5-a-surge-became-a-collapse.md)). A profile of five nodes on one core, 2 s into it, had **67% of the time in writing to clients,** 8% in reading them, and 7% in the shards.
The clients counted 120,000 to 500,000 pushes of leaders a second, beside a few thousand answers.

A shard has one turn in a round, and a round wrote to every client that had anything. Each election gave all 2,000 something. So heartbeats waited for 2,000 packets, and leaders resigned with `too few voters answer`, which was more news.
The guess had been that the peers' pings were late. But those wait for no round: nodes suspected each other 13 times, in a run with 271 elections.

## The rules

- A round writes to clients for at most 10 ms. The rest keep their places, and the next round reads for only 1 ms, since answers come before new work.
- News wakes 256 connections, and then waits until the node has read each client once. Meanwhile most take it with a reply.
- The listener accepts 64 connections, and then waits likewise. That bounds handshakes too.

The last two need no timer, and no measure of load: they queue among the clients (`AwaitIntake`).

## Measured

One noisy machine, five nodes on one core, 2,000 clients that offer 100,000 calls a second for 10 s. One run each.

| | Served a second | `Unknown` | Elections |
|---|--:|--:|--:|
| Before | 4,400 | 70,820 | 334 |
| These three rules, which were not timed apart | 9,700 | 1,037 | 11 |
| And [501](501-a-crowd-waits-its-turn.md) | 27,400 | 0 | 13, all handovers that make room for the hot group |

Longer turns for clients gained nothing. With 10 and 1 ms, 20 and 3, 40 and 3, and 20 and 20, the nodes served 29,500, 25,400, 21,900 and 19,500, and the last deposed a leader.

## What is left

A reader that waits for credit leaves the rounds, and goes on by itself once it has some. With a hundred of those, a shard on 0.4 cores waited 650 ms for a turn.
