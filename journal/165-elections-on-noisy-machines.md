# 165. Elections on noisy machines

It changes the rules of [71](71-busy-is-not-sick.md) and [118](118-a-node-that-is-slow-in-spells.md). No rule about votes has changed, so the proofs stand.

## The problem

[Fifteen starved machines](137-five-fifteen-and-forty-five-machines.md) had 427 elections in 10 s with no fault. In [the third sale](136-the-sale-on-fifteen-machines.md), a lag of 45 ms deposed the hottest group's good leader.

Two things show it on one machine. A model gives five monitors hosts that stop, starve and delay them in spells. `bench faults noisy` stops five real nodes at random, for up to 160 ms. They found five causes.

1. **Nodes stopped learning just when it was noisy.** They dropped all gaps while most neighbours were suspected, and those of any neighbour that had been suspected for 0.7 s. A gap over 40 ms was halved every 3 s.
2. **Starved and very distant nodes were exempt from the hold-off,** so they were demoted in turn.
3. **A follower's timeout came before the monitor's.** It runs from the last heartbeat, so a pause of 160 ms can reach 200.
4. **The balancer made over half of the elections.** The weakest member changed whenever another was a little weaker, or went on probation. Each change emptied one node and filled another.
5. A starved node's report expired just before its next ping on an idle link. So the suspicion came and went each second. Forty machines showed that.

## The rules

| Cause of an election | Rule | Bound |
|---|---|---|
| Silence | A gap is dropped only if it is the one slow neighbour's. Any other is waited out, and adds up to 40 ms to what is remembered. That halves in 90 s at 40 ms, and in 30 s at 120. | About four wrong suspicions reach the election timeout; then one in 15 s at worst. |
| Slowness | All measures give one number. To be demoted, a node must be twice as slow as any other was in the last 6 s. A lag must last: 0.5 s at 45 ms. | One further node in 6 s, unless each is twice as bad. None while others stay as slow. |
| A follower's timeout | It is longer by the expected gap, up to half a timeout, while the leader's node still echoes. | A node that stops for a whole timeout is replaced as before. |
| Weakness | Pauses count too. The weakest is spared only at twice the median and 5 s more. One that leads nothing counts double. | Each change of the spared node needs a doubling. |
| Balance | While any node is weak, a quarter of the groups may move at once. | As many again in 20 s. |

`severity`, `grave`, `starving`, `blameless`, the turns within a group and the two half-lives are gone. But the bounds are new, so `core/health` has about 50 lines more, and placement about 70. We had hoped for less code.

## Results

The model counts how often a majority came to suspect a node that may have been leading. Three seeds:

| | In the first 10 s | In the next minute |
|---|---|---|
| Before | 3, 6, 5 | 18, 16, 17 |
| **Now** | 3, 3, 4 | 2, 3, 2 |
| Without "twice as slow" | 3, 3, 4 | 6, 5, 3 |
| With gaps that halve in 6 s | 3, 3, 4 | 7, 8, 7 |
| Dropping every slow neighbour's gaps | 3, 3, 4 | 2, 4, 0 |
| With no wait for a lag to last | 3, 2, 3 | 2, 2, 2 |

The last two gain nothing in this model. The last is for one moment of lag in a calm cluster, which has its own test.

Real processes on four cores, in turn:

| | Before | Now |
|---|---|---|
| `noisy=60s`: elections | 258, 193 | 121, 111 |
| …those that were no handover | 138, 90 | 56, 45 |
| …the mean of each 100 ms's write p99, ms | 98, 84 | 94, 80 |
| …the slowest write, ms | 455, 421 | **535**, 423 |
| `noisy` for 20 s in a closed loop, at abc0abb0: elections | 151, 135 | 41, 59; without the longer timeout 27, 88 |
| `bench fleet join --size .3`: elections in eight runs | 2 to 8, mean 4.9 | 1 to 4, mean 1.9 |

The monitor's changes alone left `noisy` at 122 elections in 20 s, from 128: timeouts and the balancer made nearly all of them. **`noisy` still misses the target of a quiet cluster.** Its stops can follow each other, and so exceed the timeout.
On one machine an election is cheap, so fewer of them did not make writes quicker.

On a quiet machine (`git show f7a66b02:results/current/health.txt`), a freeze at 500,000 operations a second cost at most 63, 67 and 336 ms before, and 68, 58 and 70 now. The 336 was on a noisy host.
With busy loops beside one node, a closed loop served 1.62, 1.50 and 1.44M a second before, and 1.43, 1.46 and 1.71M now. Nothing failed.

On fifteen machines, an early version had no election in two closed loops of 10 s, and the old code had four in one. Those hosts were kinder than the ones that gave 427, so that run has not been repeated.

## Tried, and not kept

- **A node's own stalls as a sign of the others'.** It was meant for the first burst after a calm. A mass join had 2.0 elections against 1.9, and a freeze under load took 141 and 202 ms against 62 and 104.
- **A budget of suspicions** (argued). It allows its rate for ever, where learning from every gap soon allows almost none.
- **Handovers for all slowness** (argued). The successor must first get the backlog through the bad link. So the first slow node is still deposed, and later ones hand over.

## What it costs, and what is left

- A second node that becomes as slow within 6 s of the first waits for the controller. With 5% loss it led for 5 s more, with a p99 of 45 to 105 ms, where the old code had 30 after the first half second.
- After noise, a real failure takes longer to notice for minutes. On the fifteen machines the median wait was 55 to 67 ms, against 45.
- The first pause after a calm still deposes a leader. Nothing tells it from a freeze in time.
- A node's starvation is reported up to half speed. On those machines, one that lost 60% of its time was not found slow beside two that lost 25%. A higher cap was not tried.
- The 44 elections for a zone with 22 groups ([117](117-where-a-failovers-time-goes.md)) did not come again in five cuts. A crowd of 15,000 TLS connections caused none, with either build.

## Tests

No existing test was changed or removed. TestASlowSurvivorDoesNotHideASilentZone has one more assertion, for [166](166-reads-leave-a-slow-leader.md).
