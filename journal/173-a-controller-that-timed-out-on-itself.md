# 173. A controller that timed out on its own work, and a pace for moves

All figures are single runs on a quiet 32-core machine, unless they say otherwise.

## A thousand nodes

[Journal 133](133-a-control-plane-that-grows-with-the-change.md) found them sending 25 MB/s with no load, and guessed that elections kept the controller busy. It was probably the other way round.
The controller's first question to each node named the leaders and members of all 200 groups. One thread had 1,000 such calls under way, and 300 to 400 dials a second showed them timing out.
A node that has not answered is told the same news again, so this never ended.

Hints now leave out the members that the map has, and a survey has 128 calls under way. A call gives up its place after 125 ms, so a silent zone delays the others little.
Each node also listed all 1,000 addresses four times a second, in case one had a new name. It now does that once for each map.

| | Ready, s | Idle cores | Idle MB/s | Elections: idle; after a kill |
|---|--:|--:|--:|--:|
| Before | 23 | 15.8 | 27 | 4; 5 |
| With those three changes, which were not taken apart | 14 | 12.6 | 5.3 | 0; 1 |
| And a host wakes between ticks only for a lease | 12 | 11.5 | 6.0 | 1; 1 |

The last row's idle election was the balancer's last handover. **The bar of 6 cores is missed.** Three designs were run in turn, with 125 nodes on four shared cores:

| | Cores, three runs |
|---|---|
| Heartbeats, and a beat every 50 ms | 0.78, 0.85, 0.91 |
| **No beat without a lease** | 0.60, 0.80, 0.60 |
| Echoes in place of heartbeats, which journal 138 had only argued against | 0.96, 1.17, 0.91 |

The bottleneck is waking 1,000 processes. Each has some 65 packets and 50 timers a second, and Go's scheduler and monitor are 40% of the profile.
A node costs twice as much among 1,000 as among 125. Our guess is cold caches.

## Five nodes grow to fifteen

`bench fleet grow` moves 213 replicas at 700,000 operations a second. The writes' p99 in a second is usually 15 to 18 ms before. Afterwards it is 23 to 36, since fifteen nodes share the one machine.

| Steps for each node in a round of the controller | Seconds | The worst second's p99, ms |
|---|--:|--:|
| All | 2.3 | 106 |
| **Eight** | 6.6; 6.5 | 63; 55 |
| Eight, with the data in memory | 5.5 | 98 |
| Four | 10.7 | 57 |

`placement.Pace` keeps no state, so a move that is stuck holds up no other. It does not slow an idle cluster, a group that lacks a healthy voter, or groups that share no node.

**The bar of twice the usual is missed.** With a pace, the first half of the moves is mostly within it. The worst seconds are the last, and a slower pace or no disk does not mend them.
A leader moves last, so we take the bottleneck to be those seconds' 70 handovers, on a machine whose cores fifteen nodes nearly fill. A pace for handovers alone was not measured.

No test was removed or loosened.
