# A fleet that is short of cores

## The problem

[Journal 97](97-a-budget-for-searching.md) left 320 nodes slow for 6 to 9 s after they had been held to 4 cores; the bar is 5.
`bench fleet starve` on 7ce2934a showed two more things. The fleet dials 7,000 to 8,800 times a second while it is held.
And its usual load already takes 23 of 32 cores, with 27 to 59 elections in the first 6 to 10 s. So little is left with which to catch up.

## Probes

112 nodes on four cores, held to one for 10 s, show the slow return (`--size 0.35 --window 2.5s`). Counted at 80 nodes, probes and their replies were half of all messages then.
An origin asked only the leader if that answered within a tick. But the leader is the busiest node, so the origin asked every member at each tick.

| Two runs each | Seconds after the release until the median write is under 15 ms |
|---|---|
| 7ce2934a | 2.0, 1.5 |
| With [journal 133](133-a-control-plane-that-grows-with-the-change.md), and the patience below | 2.5, 3.0 |
| And a starved node tries no relays | 2.5, 2.0 |
| And it asks only the leader | 1.0, 1.5 |
| **In place of those two: after a member's good news, only the leader is asked for half a timeout** | 1.5, 1.5 |
| And a starved node asks only the leader for a whole timeout | 1.5, 1.0 |

**The guess that maps and dials made the return slow was wrong at this size.** The chosen rule has most of the gain, and needs no measure of starvation.
A member that has been probed tells the origin of the next leader unasked, so a failover waits for nothing. An origin that is cut from the leader alone finds its relay up to a quarter of a timeout later.
The rules for a starved node would delay or prevent the finding of a relay, on just the machines where many nodes share cores.

## Dials

Neighbours' links dialled every 200 ms while they heard no beat. In a large cluster, a node whose own timer has lately been 50 ms late now treats them as it does other links: it waits while the peer's machine acknowledges.
Doing so always would make a cut behind a proxy take up to 10 s to heal. A node with no controller in touch stops after two peers have answered, where it asked sixteen.
With the controller's kept connections, dials while held fell from 1,500–1,750 to 1,300 a second at 112 nodes. These three were not taken apart. The rule for probes then took a little more.

## Wake-ups

An idle node with one thread woke about 710 times a second. 520 of those were Go's monitor thread, which polls every 20 µs after each wake-up.

| Cores | 125 nodes, no load, a timeout of 1 s | 40 nodes, 125 writes a second |
|---|---|---|
| Before | 1.3 | 1.4 |
| **The kernel may make timers 1 ms late** | 0.9 | 0.9 |
| 4 ms late | 0.9 | 0.9, and the median write rose from 6 to 10 ms |
| 1 ms, and the timers of ticks, leases and beats fall together | 0.96, against 0.91 beside it; dropped | |

`lab/local` sets this slack for more than four nodes a core, where it already gives each one thread. **It is the launcher's gain, not the node's:** a node with cores of its own should have exact timers.
`bench fleet --exact-timers` leaves it out. What remains has no one cause: Go's scheduler 21%, its monitor 15%, the sender 15%, the shard 11%. Only fewer ticks and heartbeats would cut it much.

## At full size

320 nodes on 32 cores, held to 4 for 20 s, at 2fe7d86b. Median and p99 of the writes, in ms:

| | Before | Sent 3 to 4 s after | 5 to 6 s after | 9 to 10 s after |
|---|---|---|---|---|
| Exact timers, a noisy host | 18.8, 52 | 35.8, 166 | 13.2, 56 | 8.4, 71 |
| Exact timers | 13.5, 32 | 7.5, 28 | 5.8, 27 | 4.3, 25 |
| With slack | 12.0, 27 | 6.4, 26 | 5.6, 25 | 4.2, 25 |
| Exact, and a starved node asks only the leader for a timeout (not kept) | 13.2, 29 | 9.8, 30 | 7.7, 50 | 5.4, 27 |

The bar holds, and no write that was sent after the fourth second failed. "Before" is 4 to 9 s after the load began, when many writes still need a dial.
While the fleet is held it serves under 1% of the writes, and still dials 6,700 to 10,300 times a second. So the changes to dialling show no gain at this size. About 200 new terms follow.

## Tests that changed

None.
