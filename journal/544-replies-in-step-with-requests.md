# 544. Replies in step with requests

## The problem

A client keeps [a gap](356-a-gap-between-packets.md) between its packets, and the node kept another between its own, with no relation to the first. So a read waited about half of each.
On 15 servers it took 28 ms, of which 9 were inside the node, and 5.5 on the network.

## The options

| Option | |
|---|---|
| A shorter gap, or one that follows a budget of packets | Half the gap saved 2 ms for 60% more packets, and [none at all](545-where-a-read-waits.md) saved no more. Packets are what real servers lack. |
| The client sends when the node's packet arrives (argued) | A gateway's calls come when they will, so they would wait as long. |
| **The node replies when the last read of a client's packet has finished** | The same packets, and one wait. Writes' replies ride along. Clients need no change. |

Replies may leave half a gap early. The next gap then begins when that one would have ended, so they average no more than one packet a gap. Without that rule, reads were 0.5 ms quicker, and packets up to 5% more.
While a packet's reads are open, other replies wait for up to a gap and a half. That is within the two gaps that a client's monitor allows.

## Measured

Five nodes and 470 clients on a 32-core machine. In the first table, [a trial build](patches/545-switches-and-laps.patch) changed the rule every 1.5 s within one run. Packets are of all five nodes.

| | Median read, ms: before | In step | Thousand packets a second to clients: before | In step |
|---|--:|--:|--:|--:|
| 800,000 a second, with the gap that the nodes named, about 9 ms | 20.9 | 19.5; 19.1 | 43 | 48; 50 |
| …a gap of 12 | 22.5; 22.9 | 20.5; 24.5 | 35; 35 | 38; 36 |
| …of 20 | 27.2 | 22.5 | 31 | 36 |
| Three nodes that are behind, with 80,000 calls in flight | 33; 33; 32 | 35; 32; 30; 31 | 34; 34; 36 | 31; 33; 35; 34 |

The host withheld 3 to 7 cores there, and the most in the turn that took 24.5. On a quiet one, the first form of the rule took a read from 20.1 to 16.0 ms with a gap of 12, and from 23.2 to 18.4 with one of 20, at a million a second.
Writes take as long as before.

With [fewer threads in the generator](545-where-a-read-waits.md) too, `results/current/measure.py` gave these, in turn:

| | Before | After |
|---|---|---|
| 470 clients: thousands a second | 1,051; 1,028; 1,029 | 1,121; 1,118; 1,190 |
| …read p99, ms | 31; 32; 31 | 27; 27; 25 |
| 240,000 a second: cores | 4.7; 5.3; 5.2; 5.2 | 5.2; 5.2; 5.4; 4.9 |
| The peak, one run | 2,481 | 2,751 |

The last two have no gap, so their differences are the hosts'. The rule by itself gave the closed loop 2 to 8%, and nothing on a host that withheld three cores.

In one `bench faults cut-zone=4s --groups 21 --clients 470 --rate 300000 --sync-delay 4ms --node-packets 38000` each, the busiest node took in and sent 25,000 and 19,000 packets a second before the fault, and at most 29,000 and 32,000 in it.
In step, those were 23,000 and 19,000, and 28,000 and 28,000. Both runs missed the target for the slowest write, on a host that withheld three cores.

**What it costs.** A node that is not behind sends clients up to a sixth more packets, since its gaps used to overrun. While a group is stalled, the replies that share a packet with its reads may wait half a gap longer.

## What failed

- **One count for all of a connection's reads.** When they take as long as a gap, packets overlap, and the count never reached zero. Each packet now has its own.
- **Sending at 32 replies, as before.** A packet of about 32 commands was then answered in two. Amid a packet's reads it now takes 64.
